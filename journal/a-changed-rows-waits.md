# What a changed row waits for

The targets are a p99 of 1 s when calm, and 5 s through a retrain and its switch, at 5,000 rows a second. [Bulk](bulk-gives-way.md) has an entry of its own.

Release builds ran alternately, three times each, on a quiet machine with 32 cores. Four trials shared it, on 7 to 11 cores each. The store's calls took 10 to 140 ms. "After" has all the changes below but the last, and they were not timed apart.

| seconds | before | after |
|---|---|---|
| steady, with S3's tails: p50 | 0.44, 0.44, 0.44 | 0.36, 0.36, 0.37 |
| its p99 | 0.79, 0.77, 0.74 | 0.64, 0.66, 0.64 |
| a pay run of 60,000 a second: p50 | 0.66, 0.62, 0.67 | 0.51, 0.53, 0.53 |
| its p99, of 400 submissions | 1.01, 0.99, 1.12 | **1.34**, 0.85, 1.13 |
| calm, on a Garage with one core: p50 | 0.40, 0.39, 0.42 | 0.39, 0.42, 0.38 |
| a rollback after 5 million rows, beside fresh ones | 28.3, 27.2, 30.6 | 28.4, 30.1, 27.6 |
| the fresh rows' p99 in its first 22 s | 2.6, 2.6, 3.0 | 2.5, 2.6, 2.3 |
| their p99 through the leader's death | 4.9, 5.6, 5.5 | 4.8, 5.2, 4.9 |
| a gateway returns with those rows, on 8 million customers | 6.8, 5.9, 7.1 | 3.3, 2.8, 3.3 |

The last four rows are from `bench/backlog.sh beside`. Its fresh rows ended before the rollback did, so **it does not show what K17's fix gains**.

## The calm path

| calls in a row | S3 | Garage before 2.6 |
|---|---|---|
| the member's intent, and its check | 2 | 2 |
| its batch | 1 | 2, and two more beside the intent |
| half of the entry before, and the row's own | 1.5 | 6 |
| the bank's embedder lists its claims, to clear the floor | 1 to 2, now beside the entry's put | the same |
| the member's writer lists its claims, before it reports | 1 to 2, now none | the same |

**The floor is cleared while its entry is stored.** The promise is about erasures that were acknowledged before the row was sent, so the bank may be asked as soon as the leader has the row.

**The declaration names a register of erasures**, by the digest that the leader's had when it last cleared a floor. An embedder that has that very register has every erasure that matters, whoever the writer is, and on no clock. Any other lists its store, as [before](bugs/8-O17-an-answer-about-erasures-rested-on-a-clock.md).

So the 0.1 s that 8.0.0 had lost is back. On an old Garage, ten calls in a row remain, and six are the entry's.

| option | why it was not built |
|---|---|
| Begin the next entry's upload ahead of time | It saves 1.5 calls of the ten. But an upload that waits may be completed just as its hourly removal aborts it, which destroys the object. |
| Announce an entry before it is read back | Before 2.3, Garage acknowledges what a full disk has refused. |

## The next version's backlog

A member's backlog may have rows that later ones replace, so none is judged until it has sent the last. [That entry then judged them all](bugs/6-K17-rows-waited-after-a-switch.md).

| option | outcome |
|---|---|
| Judge in shares, and have the leader refuse the switch until it is done | A rollback may be allowed while an entry is being written, and a deposed leader's entry may land later still. Either would serve a member without its alerts. |
| Hold the member's last reply back, and judge the rows that it lacks | It needs a second notion of which rows are the latest. |
| **Say in the summary who is unjudged, and count them as behind** | Chosen. Gateways, receipts, the switch and the next leader already know what to do with a member that is behind. The summary is drafted first, and the judging obeys it. |

A rollback does not go on without a member whose rows it is judging, since it would have waited for that one long entry too.

With test builds on a busy machine, payroll changed 1.4 million rows, and two rollbacks ran beside a trickle of the bank's. The leader was killed in the second, just after the backlog had come. The longest judging of an entry took 1.7 and 2.0 s before, and 1.0 and 1.1 after. The rollbacks took 23 and 26 s before, and 26 and 28 after. All of 7,978 answers had the same risks and alerts as before each rollback.

Three smaller waits went too, and none was timed:

- A version that loads takes in the facts twice, so that those which came meanwhile are not left for its first entry. At full size that entry took 2.6 s to judge.
- A standby judges each entry's rows as it follows. It used to leave all the day's for its first entry as the leader, which took about 10 s at full size.
- A version that has been replaced is freed on another thread.

## A returning gateway

It fetched four packs, checked them, and applied them, in turn. Each list of about 300 rows was shared among threads by itself, and a backlog's few large entries stayed on one. Now eight packs are read and checked while the last eight are applied, and each thread takes a part of the roster through all their entries.

## Answers that were degraded after a switch

With 40 million customers and 2,000 columns, two embedders on two cores each missed their pings for over 200 ms, just after a switch. Both were tidying their logs. One pass of that, over every stored row, ran on a thread that answers pings, and the tidying now has its own.
**That this was the cause is not shown.** Two refreshes after a million narrow rows, with the embedder on two cores, degraded none of 25,000 answers even before the change. Pings also wait for the index's lock, which a tidying holds for 8,192 customers or one batch at a time.

## What stands in the way

- **A backlog comes at 93,000 to 150,000 rows a second at full size.** An entry of 135,000 rows takes 0.35 s to judge and 0.55 s to store, in turn. So 11 million rows need at least 75 s, and by count about 20 s more to be judged again, before any loading. To judge one entry while the last is stored, the sequencer needs two heads.
- **About half of the leader's 8 µs for a row is spent in the alerts' look-ups.** Each row is gone through three times, and each time every member's memory is looked up about three times.
- **A fresh row shares its entry with that backlog**, and waits for one and a half such entries.
