# Switching versions on an ailing ledger

**Problem.** In [the audit's](../docs/promises.md) second round, gateways refused about 20,000 applications while most of the ledger was well. All were in
switches of version, when [each batch waits for a read of the ledger](versions-never-go-back.md), and gave up after 75 ms. The logs showed two cases:

- One etcd server took 100 to 230 ms over reads, for 25 s. That is far under the 1 s after which we tried another, so every node stayed with it.
- A gateway lost power just as a version was ready. The switch had begun, so the other went without a lease for the 16 s in which the dead one's ran out.

We had first blamed the server that was rejoining after a partition. The slow one was another.

## Options

| option | |
|---|---|
| **Put a read to the next server after 20 ms**, and stay with whichever answers | Built. It cures a slow follower, but every read goes through the leader. |
| **Postpone a switch** when a gateway is silent for 1 s, so that the others have their leases back | Built. Only once a version, or a gateway that comes and goes could put it off for ever. |
| **Read every 25 ms once a version is ready**, not every 250 | Built. A switch lasts until the last gateway hears of it. |
| **Wait 150 ms for a ledger that answered lately** | Built. The other gateway would wait just as long, so refusing early helps nobody. One that is cut off still refuses after 75 ms. |
| Do not begin a switch while reads are slow | Not built. A disk stays slow for hours, and a distant ledger would always look slow. |
| Short leases in a switch, with the new version taking effect when they end | Not built. The wait shrinks to the gap between two reads, but on a slow ledger that gap is most of the switch. |
| Ask the members while the read is under way | Not built. It would save one lookup's time, and repeat a batch in each switch. |

Postponing changed what a yield means. It was "never again a lease below this version". It is now the sequence number of the record that the gateway
yielded to, so a yield in the first try does not count in the second. [The simulator](simulator.md) kept every promise in 300,000 schedules, with 149,989
postponements, and catches that mistake when it is planted (`--flaw stale-yield`).

## Figures

    RATE=30000 bench/switches.sh

That is 600,000 requests to one gateway in 20 s, with one rollback after another, on a machine of 32 cores that ran nothing else. Old and new alternated, three times each.
The figures are applications refused or late, in each run.

| the ledger or a gateway | before | with the first three changes | with all, `78a28a9` |
|---|---|---|---|
| is well | 692, 0, 0 | 0, 0, 0 | |
| a follower stalls for 150 ms in every 200 | 17,331, 20,122, 20,042 | 0, 0, 0 | |
| a follower freezes for 3 s in every 5 | 0, 0, 0 | 0, 0, 0 | |
| a gateway freezes in a switch, and 5 s later etcd's leader does | 27,866 to 53,461, in six runs | 0, 0, 0 | 0, 0, 0 |
| **the leader** stalls for 150 ms in every 200 | 12,367 to 32,527, in six runs | 16,156, 17,549, 22,279 | 7,691, 4,496, 3,781 |

A rollback also got quicker: 60 fitted into the 20 s, against 26. So the new builds met more switches than the old. The price is up to 40 reads a second from each gateway
while a roll-out waits, and up to three times the reads on a ledger over 20 ms away. In the last row, p99 rose from 81 ms to between 131 and 155, as quick refusals became slow answers.

## A leader with a slow disk

The audit's third round then found worse, with no switch needed. It capped the leader's disk at 20 operations a second. The leader kept its seat, every call took over a second,
and a second was all that we allowed. After 15 s no gateway had a lease. The round lost 217,453 applications to two spells of a slow leader's disk.

A lease counts from when its write began, so a slow renewal is as safe as a quick one. Gateways now allow 3 s. Much longer, and a call lost at the end of a 10 s outage would outlast the lease.
We ran both builds at once against one such etcd, on separate machines. The old one's leases ran out and stayed out for the 50 s that we watched. The new one's never fell below 6 s.
Coordinators and commands still allow 1 s, so training stalls until the leader is moved.

## What went wrong on the way

- **Dropping the call that lost the race broke the spare connections.** A call dropped in its TLS handshake leaves the connection half made, and the next
  call on it fails, just when the first server has died. The test of etcd elections failed once, and then in 6 of 37 runs on a loaded machine. Calls now run to their end, and it passed 35 of 35.
- **The loser's turn passed to the next server, not to the winner.** With a frozen server between them, the next write waited a second. A review found it.
- **At first a switch was postponed even if no gateway was waiting.** That left a roll-out needing a gateway that it did not need before. The exhaustive
  search noticed, by no longer finding a planted flaw.

**What is left.** An election during a switch still costs answers, and so does a leader whose reads take longer than 150 ms.

`bench/switches.sh` has since been deleted. Commit `74d337d` has it.
