# A real loss of power

## The question

A killed process keeps its page cache, so no test on one machine drops unsynced writes. Release 7.0.0 has one writer for each member's log of updates, and has never had its acknowledged rows read back after a loss of power.

Does a loss of power at a member's writer, the bank's writer, a mirror, a gateway, the leader, a whole site or everywhere lose anything that was acknowledged, or take a version back? The faults come again and again, under scoring, updates, erasures and switches.

## The answer

**In 51 losses of power nothing acknowledged was lost, no answer was wrong, and no version went back. The audit still failed, on two lesser promises.** There was one run, of 25 minutes, with a release build of `7102d6f7`.

| the audit's check | checked | broken |
|---|---|---|
| an acknowledged row is served, and its revision named | 579,608 and 4,903,164 answers | 0 |
| an erased customer stays erased | 28,908 answers, after 175 erasures | 0 |
| an answer is the twin's: full, degraded or updated | 4,344,955, 27,405 and 541,902 | 0 |
| every answer is in the decision log | 4,959,026, and the log had no gap | 0 |
| versions never go back | 4,962,251, over 18 switches | 0 |
| an order succeeds, with the twin's model | 3 trainings, a refresh and 15 rollbacks | 0 |
| a refusal has a documented cause | 5,465,740 replies | **41** |
| honest members keep their quotas | 3,565 polls | **34**, all of one event |

Of 8,535 submissions, 8,517 were reported as served. The other 18 were sent in the record's last 7 s.

## The machines and the faults

Sixteen virtual machines had 32 cores in all, Garage 2.2, etcd 3.4.16 and TLS. [`bench/machines.py`](../bench/machines.py) laid them out, and the visit took 16 core-hours.

| at | machines |
|---|---|
| each of the bank's two sites | a gateway; a coordinator with a trainer; an embedder, which is also a mirror; etcd with Garage |
| its third site | one, with an embedder, etcd and Garage |
| the other members, 20 ms away | one each for a trainer and a Garage that keeps one copy. Two more each held one embedder of every member |
| the client, which was never struck | [the audit](../audit/README.md#on-several-machines), with 20,000 customers, the anchored layer, seed 751 and `--rate 1000` |

Every folder of every node and server, caches included, was on the disk that loses its unsynced writes. To see that it did, each machine appended to a file 20 times a second and never synced it. No line outlived a fault, but for those from before the one sync at the set-up.
The damage was real for the nodes too: 186 times a cached object was damaged or did not match its digest, and was fetched again.

| what lost power | times | of which it held |
|---|---|---|
| one embedder of every other member | 15 | a member's writer 8 times, 28 writers in all |
| one of the bank's embedders | 5 | the bank's writer 3 times |
| the third site | 6 | the bank's writer once |
| a gateway | 4 | |
| a coordinator and a trainer | 4 | the leader every time |
| an etcd and a Garage server | 4 | |
| a member's trainer and its only store | 1 | |
| north or south | 4 | the leader 3 times, and the bank's writer twice |
| all the other members | 2 | |
| every machine but the client, within 0.2 s | 6 | |

Power came back after 1 to 25 s. The first 36 faults came about 5 s after each other's end, and one loss of everything came 14 s into the recovery from another. The writers are those whose puts the stores had last logged.

After a loss of everything for 4 s, over 1% of applications went without a full answer for 9 to 33 s, and nobody had to help. Over the whole run 93.4% were answered in full and on time, 0.8% were for strangers, and 4.9% were unanswered or refused for want of a version, while everything was down or starting.
The hosts took up to half of some machines' cores, so these waits say little. A calm rollback took 17 s here, and 2.5 s on one machine.

## What the audit found

**After a restart of everything, an erasure counts as overdue too early.** Three customers' erasures had been acknowledged, and had waited 14 to 35 s. Gateways refused them with 503, which the manual promised only after 60 s.
A node that has just started cannot know how long an update has waited, and takes it to be overdue. That errs on the safe side, since the bank had already erased those customers. [The audit has since been given that exception](an-erasure-of-unknown-age.md).

**A gateway named the honest bank for `unread_calls`, once.** North's mirror had been started 0.9 s earlier, and accepted its first connections 2 s later. In those seconds 1,804 answers were late.
We guess that calls which were given up keep their place in the quota while the connection is being made. This run did not confirm that, and [the bug has its own page](bugs/7-calls-that-waited-for-a-connection.md).

## What this does not show

- The loss of power keeps the kernel, so a returning gateway ends its old lease at once, and peers get a reset. A silent machine is [tested at full size](the-number-for-release-7.md).
- On these disks any sync also saves every create and rename, and no block is half written. A missing sync of a folder could therefore pass.
- Garage can undo a put when all its servers lose power. We did not look for such puts, so we cannot say whether the nodes' own copies were ever needed.
- The audit's checks of paused members, floods, expulsions and a stopped ledger were not put to the test.

The first call of `audit twins` ended with an error before the fault log had been copied in. It was run again on the same record.
