# Updates at full scale

Updates had only been run on one machine, with 100,000 customers and a folder for a store. Their target is that 10,000 changed rows a second reach every gateway within 5 s at p99,
at 40 million customers, while 30,000 applications a second are scored and a retrain runs. We made two such runs, each of 12 minutes. The first missed, and the second followed the fixes.

They used [the usual machines](full-scale-runs.md#the-machines), with two coordinators, one embedder of 4 cores for each member, and a machine at the bank's site that handed in everybody's rows.
In each, one gateway lost power after 125 s, and the leading coordinator after 305 s. Besides the usual `train`, `load` and `check`, we started this every 30 s:

    tribunal-lab churn --dir DIR --world DATA/bank.world --rate 10000 --seconds 30

So we have a p99 for each half minute, over 750 submissions of 400 rows, and none for a whole run. The time runs from when a submission was due until every live gateway served it.

## The runs

| p99 until served, in seconds, for each half minute | `783975c` | `9f9cdfc` without `de90718` |
|---|---|---|
| members read their files | 5.5, 2.7, 2.0 | 3.6, 2.4, 2.4 |
| they upload their tables, and in the second of these a gateway is lost | 10.8, 11.1, 9.7, 9.8 | 4.0, 5.6, 3.9, 4.0 |
| training, and in the fourth of these the leader is lost | 3.6, 3.1, 1.5, 5.4, 1.8 | 2.6, 2.4, 1.5, 5.5, 1.5 |
| sealing, and loading the new version | 4.4, 5.3, 5.1, 3.0 | 3.4, 64, 63, 38, 11, all while a store was down |
| the new version catches up on about a million rows for each member | 4.8, 6.7, 12.0 | 2.8, 5.1, 2.4 |
| the switch, and afterwards | 4.0, 1.6, 1.7, 1.6, 1.6 | 2.8, 4.9, 2.1, 1.5 |
| *The slowest submission through the leader's loss* | 5.7 | 5.8 |
| *Full and on time, of 21.6 million answers* | all | all |
| *Scoring's p99 in each third of the run, ms* | 13.7, 13.1, 14.4 | 20.5, 17.3, 10.5 |
| *The same in the worst 10 s* | 19, 33, 42 | 40, 25, 19 |
| *The night before, and the retrain, s* | 446, 569 | 472, 610 |

The median was 1.2 s at rest. Near the end of the second run we also cut the new leader off before its power went, and the slowest submission took 5.2 s. `check` recomputed every answer of both runs
at its revision, and `decisions --check` found no gap. Both models had the same digest, an AUC of .813, and 67.1% certified. The second run's first night was on an earlier build with the same fixes.

**The second run had a fault that we had not planned.** One of the retailer's five store machines vanished during sealing, and its store took no writes for about 115 s, [as SeaweedFS does](../docs/etcd-and-s3.md#which-store-to-choose).
The client gave up on 253 of the retailer's submissions, none of which had been acknowledged. No answer was degraded, and the updates and the retrain went on unaided. So sealing has not been measured since the fixes.

## What was slow

**Appends waited behind looks at the store.** Nearly all of the 10 s passed before a submission was durable. We uploaded shards to each of four members' stores for 18 s, and timed small calls meanwhile.

| shards at once | shards stored | a small write, p50 and p90 | a read | a listing |
|---|---|---|---|---|
| 16 | 91 | 0.39 and 0.94 s | 0.16 and 0.30 s | 0.14 and 0.40 s |
| 8 | 96 | 0.33 and 0.59 s | 0.11 and 0.23 s | 0.15 and 0.43 s |
| 4 | 72 | 0.22 and 0.42 s | 0.07 and 0.17 s | 0.09 and 0.34 s |
| 2 | 66 | 0.10 and 0.23 s | 0.02 and 0.08 s | 0.04 and 0.15 s |

We had expected only the writes to be slow, but every call was. An append is two calls. The embedder's polling would find the embedder's own write, and then hold the log's lock for four more.
It now does not poll while it is appending, since an append finds the other embedders' writes anyway. Trainers are back to 8 shards at once, which was no slower. Four would have made the upload a third longer.

**The served version's news shared a reply with the next version's backlog.** A reply took up to 32,768 rows, or 512 reads of the store. The last of the backlog was probably the worst because
the packs had pushed the newest segments out of the cache. A version now gets 300 ms of each reply, and packs have a cache of their own. The changes were not timed one by one.

**Not mended then,** but [partly since](a-shorter-night.md#the-third-round). The first updates that a consortium ever gets wait while each embedder fetches a roster of 680 MB: they took 17 s in one run and 10 s in the other. `update` also waits for a lost gateway
until that counts as gone. The files of these runs contained none of the updates, so a new version replayed them all, and roll-outs took 127 and 149 s instead of about 40.

## A day's changes

After the first run we handed in 50,000 rows a second for 270 s, with no scoring. The p99 was 2.1 to 4.1 s in eight half minutes, and 6.2 s in one. That made 20.8 million changes, about a tenth of each member's rows,
though in far fewer entries than [a real day's](the-overlay-in-memory.md#a-days-entries-and-what-scoring-pays). We then restarted each gateway in turn, under 30,000 applications and 10,000 rows a second.
All 3.9 million answers were full, on time and equal to their recomputation, with a p99 of 18 ms.

| | ready after | memory beyond the 2.3 GB of a gateway with no updates |
|---|---|---|
| after a loss of power | 34 s | 1.08 GB at the peak of loading, 0.99 when ready, and 0.7 a minute later |
| with its bundle deleted | 52 s | 0.98 GB at the peak, and about 0.9 afterwards |
| before either restart | | 0.6 GB |
