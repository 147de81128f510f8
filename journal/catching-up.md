# Catching up

## The problem

A rollback after payroll had changed 1.4 million rows took 14 s, against a target of 10, and then went on **without payroll**. Its rows came at 105,000 a second, and a rollback waited 6 s for a member. At 250 million customers, with fresh rows coming, a roll-out caught up at 36,000 rows a second, and then served no row for four times 11 s. A pay run of ten minutes had never been tried.

`bench/backlog.sh` has the commands. The store's calls take 10 to 140 ms, and one in a hundred 0.5 to 2 s. "Busy" is 16 cores of a machine at a load of 40 to 190, with a build that inlines nothing across crates, so its times are upper bounds.

## The limit

A call to that store takes 49 ms on average, and the slowest of five members' about 100.

| phase | what it needs | limit, s | before, busy | after, busy |
|---|---|---|---|---|
| checking that the bank still has the version | 3 rounds of calls, beside the next phase | 0 | 3.7 | 0.7, since moved beside the next |
| opening a term, signing, announcing | 28 calls in a row, each resting on the one before | 1.5 | 2.6 | 1.5 to 2.3 |
| the leader loads the version | 6 rounds of calls, and 1.4 million facts on 8 cores | 0.6 | 2.0 | 1.7 |
| the backlog | at the member, 4 hashes, 8 cache misses and the towers for each row: 1.2 µs, on 4 threads | 0.5 | 13.3 | 4.5 |
| the last entry, and the switch | 5 calls, and one more judging of every row | 0.4 | 0.4 | 0.9 |
| in all | | 3.0 | 22, until payroll was back | 10.1 |

Before, a reply of 35,000 rows took 300 ms. The member computed for a third of that, and waited for its store for the rest: it read the packs only once it knew whose rows it needed, and then listed `updates/dropped`. The leader computed for 100 ms of each 300, and waited for the reply. The last were last because they came last: there is no tail, only a chain.

## The result

These are release builds on 12 cores of a quiet machine. The first row was run alternately with the build before. The new build also has this release's quicker entries and commits.

| | before | after |
|---|---|---|
| 1.4 million rows, s | 13.4, 14.0, 13.6, which go on without payroll | **7.1, 7.4, 7.0** |
| the same by `bench/backlog.sh`, beside the pay run below | | 7.9, 7.1, 8.4. Of 2,000 answers none lacked payroll, and none had another risk |
| 14 million rows of 15 million customers, one run, likewise | | **54.6 s**, with payroll present and the same risks |

So the target of 10 s holds, at 2.4 times the limit. Ten times the rows come at only about 280,000 a second. The leader then took 10 µs of processor time a row, the standby 5.6, the member 4.3 and each gateway 2.8, which together kept 7 of the 12 cores busy. The 1.4 million cost about as much a row, so a release build is no cheaper than the other, and the limit's estimate of the processor time is far too low or the judging far too dear. It was not profiled. While those 14 million were handed in at 70,000 a second, the p99 until served was 5.1 s, and the longest wait 16 s.

## What changed

Only the first two were timed apart from the rest.

| change | what it gained |
|---|---|
| The kept version's shards are read back 64 at a time, where each 8 waited for their slowest. That now runs while the term opens. | 3.7 s to 0.75 |
| A customer with over 8 rows in the index loses the replaced ones within seconds, and not at the next tidying. | With 1,000 customers changing ten times a second for 40 s, the p99 until served fell from 15.6 s to 1.0 (one busy run each). |
| The packs after a backlog's cursor are read ahead, up to 96 MB. `updates/dropped` is listed again only if the index has shed a row since. | With the next line, 300 ms a reply to 100, on two threads |
| The rule, the binning and the leaves of a reply are shared among threads, and a row is found in its part without a search. | That search was a tenth of all samples. |
| The alerts keep their rows in 256 maps, and take in a reply on all threads. | 2.9 µs a row to 1.4 in elapsed time. No map of 30 million keys is rehashed at once. |
| A member that comes level has only its own rows judged again, and not every member's. | By count, a pass over all rows for each member becomes one in all. |
| While there are fresh rows, the backlogs get 200,000 rows for each second since the last entry, and at least the 32,768 that they had. | By count, 131,072 rows an entry at one entry a second. Not run at that size. |
| A trial's embedders have up to four threads, where they had two. | Not timed alone. |

With 400 columns, 200,000 rows cost the member 5 s of processor time before and after, and the rollback took 11.0 s and 8.8 (one busy run each).

## Whom a rollback waits for

**Signing.** A trainer read its whole log, to see whether a repair lies around its table. A repair has seen the batches that it makes up for. So the trainer now reads the labels of the objects after its table, and the last batch of each stream, and reads the log only if those name a batch that the store lacks.
A note of each repair in the store would have been one call. It lost because earlier releases wrote none, and a backup could have the repair without the note.

**Catching up.** The 6 s ran from when the member was the only one left, even while the leader was still loading and asked it nothing. That time no longer counts. And each 20,000 rows that a member sends earn it a second. That ends after 12 s and a second for each 200,000 customers, and at most after a minute.

| option | why not |
|---|---|
| Wait while it makes any headway | A member that had poisoned a version could keep it served with a trickle. |
| Wait for as many rows as it sent under the served version | It can send those beforehand. At 250 million that is hours. |
| Up to a minute, whatever the book | It was built first. The simulator's liar then held a rollback beyond the 20 s that it allows. |
| Keep 6 s | Every answer is degraded after a rollback that follows a pay run. |

The price is that a liar can hold a rollback up for 12 to 60 s, where it could for 6. The simulator's book is small, so it tries only the 12.

## The pay run

Payroll changed 36 million rows of 40 million in ten minutes, with 8 columns, on folders and 20 cores. The rollbacks above ran on the machine's other cores. It is one run, and the answers were timed and not checked.

| | p50, s | p99 | longest |
|---|---|---|---|
| payroll's 60,000 rows a second, until served | 0.24 | 1.08 | **5.9** |
| the bank's 1,000 a second | 0.23 | 0.40 | 1.0 |

No submission failed. Of 3 million answers, **683 were late**. Their p99 was 7.1 ms, and 167 in the worst 10 s. Payroll's longest waits came between seconds 150 and 210, and were for the acknowledgement. Neither was traced. A tidying saves the whole index as one object, which is the first thing to suspect. In the last five minutes no row waited for over 0.5 s.

| node | most memory, GB | cores |
|---|---|---|
| each coordinator | 10 | 0.9 if it leads, and otherwise 0.3 |
| each of payroll's embedders | 5.5 | 0.7 and 0.45 |
| each gateway, with 2,500 answers a second | 3.2 | 0.9 |

Memory grows with the changed rows until a table contains them, and the quota of one row for each customer bounds those. An embedder's disk held 2 GB, so this pay run needs a `journal_megabytes` of about 2,000. The quotas needed no change.

## Added customers after a restart

An update of unknown age is overdue at once, so a gateway used the first reply about the backlog before it had asked about any added customer. It refused them all meanwhile, since the update might erase them. The first 4,096 are now asked about in that same call. A reply also says whether any update erases somebody off the roster, and otherwise the bank is only missing for those who have yet to be asked about.

## What stands in the way

- **The entry in which a member comes level judges all of its rows**, and holds up every other row meanwhile: 0.43 s for 1.4 million, busy. After a training it also has a fact for each. Spreading that over several entries is safe only until a switch is allowed, and a rollback may be allowed while that very entry is being written. [It has since been spread](a-changed-rows-waits.md#the-next-versions-backlog).
- **Judging is the dearest step**, and a backlog's rows are judged three times: as the version loads, as they come, and once their member is level.
- **A gateway that starts applies its overlay on one thread.** At 250 million customers, 14 million rows took over a minute before this work.
- **Judging and storing an entry take turns**, and so do a member's replies.
- **The signature takes 14 calls in a row**, and the puts among them are not repeated. About one rollback in three meets a slow one.
- **A rollback reads the whole kept version back**, and the gateways then read it again. At 250 million those took 70 s and 120 s before this work.

## Wrong guesses

- The first parallel build took 28 to 43 s, on a machine that other work had filled. Each of a dozen steps waited for a thread that had no core. Work on fewer than 4,096 rows now stays on one thread.
- The maps were first split by a hash. A pass over all rows then missed the cache at every row, so they are split by ranges of the roster.
- The member's work first went to the common pool, whose threads give way to all others. In a pay run on a busy machine they got 7% of a core each, and rows waited 13 s.
