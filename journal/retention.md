# Nothing grows with the number of nights

## Problem

Three things gained an entry with every run or draw, and two of them were listed whole on the path of a rollback.

- Each member kept every manifest that it had signed, and listed them all at the start of every term.
- The bank kept every report, and found one by listing them all. Whether a report stood was judged from the record's last three runs, and older ones were presumed valid.
  So a void report that could not be deleted became valid three runs later. A run gave up on a report after 5 s, so a slow store lost it.
- The record listed the ε of every draw.

## Choices

**Signatures.** A member keeps those of the kept versions, and its highest. The old ones were what stopped it from signing two manifests under one number,
so it now refuses any number below its highest.

**Reports.** These are reasons, not measurements.

| how to tell which stand | verdict |
|---|---|
| List the void ones in the record until they are deleted. | The list has no bound while deletions fail, and a late write can bring one back. |
| Mark each valid one in the store after its run ends. | A crash in between leaves a version with no report. |
| **Index the valid ones in the record, by digest, in the write that ends the run.** | Nothing is listed, and whatever the index does not name is void for ever. |

The index holds the latest hundred and those of kept versions, and the rest are deleted. It adds about 16 kB to every write of the record, and reading a report now needs the ledger.
A rollback's entry points to the report of the version that it returns to, so a rollback reads and writes no report. Other runs wait for theirs to be stored, as they do for everything else.

**Draws.** The record holds their count and their sum.

## Measurement

    python3 bench/nights.py target/release/tribunal 200    # at commit 74d337d

Five members, stores in folders, and two versions a night, the second of them a rollback. The machine was very busy, and only the earlier code was a release build.

| after night | 25 | 50 | 100 | 200 |
|---|---|---|---|---|
| signatures, before | 255 | 505 | 1,005 | 2,005 |
| signatures, now | 20 | 20 | 20 | 20 |
| reports, before | 51 | 101 | 201 | 401 |
| reports, now | 26 | 51 | 51 | 51 |
| the record in kB, before | 26 | 25 | 28 | 28 |
| the record in kB, now | 35 | 41 | 44 | 44 |
| median seconds for a rollback, before | 0.53 | 0.59 | 0.57 | 0.65 |
| median seconds for a rollback, now | 0.59 | 0.63 | 0.62 | 0.65 |

Listing a local folder is too quick for 400 versions to show in the times. We did not repeat this on S3, where listings are slow.
The other folders, the ledger's file, the nodes' caches, open files and the lines of metrics stayed level. The memory of most roles wandered with no trend.
That of the five embedders together rose from 125 MB to 161 MB by night 100, and stood at 180 MB on nights 175 and 200. Three quarters of it was transparent huge pages, so we suspect the allocator,
but have not shown it. The decision log and the draw do grow, with applications and with customers.

## Ninety days of tables

A member gives its reasons from the table that a version sealed, and a lender needs those for about 90 days. At 40 million customers and 400 columns a table is 16 GB, so keeping each one would take 1.4 TB.
Only the chosen option was built, and the verdicts on the others are reasons, not measurements.

| option | verdict |
|---|---|
| Share the shards that have not changed | A shard has 65,536 rows, so almost any change touches them all, and one new customer shifts every row after it. |
| Store the rows whose hashes have changed | One column that counts days changes every row, every night. So do new bins. |
| Differences of cells from a base, with a new base now and then | A row that changed once is stored again every night, and two trainers must agree on when to rebase. |
| **Keep the newest table whole, and each older one as its differences from the next** | Both are whole when the patch is made, it is made after the run, and nothing leans on the oldest. |

`python3 bench/archive.py target/release/tribunal` uses 100,000 customers and 100 columns of random numbers, which do not compress. The table and its roster take 11.7 MB.

| the night | its patch, as a share of that |
|---|---|
| nothing changes | 0.04% |
| 1% of rows change, and 0.1% are new | 1.0% |
| one column changes for everyone | 8.3% |
| 1% of rows change, with new bins and towers | 16% |

Each version also keeps its own bins and towers, which were 289 kB here and do not grow with the customers. At these shares, 90 nights of 1% with new towers every 30 would take about 40 GB at full size,
and new towers every night about 250 GB. Nothing was run at that size.

What it costs: each trainer reads two tables after a run, a reason under an old version reads a piece of every later patch, and a lost patch takes all older versions with it. A patch knows a customer by the first 64 bits of their
ID's hash, since a roster's salt changes with its list. If two customers share those, `reasons` refuses both. By chance that happens on one roster of 40 million in 23,000.

A version expires by the member's own clock, at most two after each run, so that a clock that jumps ahead cannot delete them all at once.

**Recomputing a decision** needs its customer's sealed values. Keeping every bundle for as long as the log would cost gigabytes a night, so the record holds them itself. That took a decision from about 23 bytes to 45, with `scores`.
Each version's charter and heads are kept for good, which is about 40 kB whenever the heads change.

## 400 nights with updates

    python3 bench/nights.py target/release/tribunal 400    # the binary of commit 4bcce87

Each night has a refit or a training, one application, and 100 changed rows from one member. There is an erasure and a new customer every fifth night, and a rollback every seventh. The table has 2,000 customers, and `explain_days` is 0.
The script deletes what is older than 60 nights from the decision log, and 62 from `models/`, as [a store's rule of retention](../docs/decision-log.md#reading-the-files-yourself) would. The oldest decision left could always be explained.
The machine was very busy, which shows in `refresh`.

| night | trainers, embedders (MiB in all) | coordinator, gateway, ledger (MiB) | ledger's file, its record (kB) | `models`, `views`, `updates`, other folders (kB) | `refresh`, `rollback`, `update` (s) |
|---|---|---|---|---|---|
| 50 | 850, 684 | 132, 132, 76 | 290, 35 | 1,048 / 934 / 132 / 2,724 | 2.03, 1.79, 0.12 |
| 100 | 930, 807 | 149, 152, 68 | 229, 41 | 1,297 / 1,865 / 197 / 3,478 | 2.12, 1.81, 0.12 |
| 200 | 1,084, 862 | 118, 188, 56 | 237, 43 | 1,297 / 3,259 / 286 / 3,423 | 1.96, 1.86, 0.12 |
| 300 | 1,035, 1,006 | 114, 181, 54 | 335, 43 | 1,296 / 4,649 / 351 / 3,363 | 2.84, 1.82, 0.13 |
| 400 | 1,096, 1,070 | 119, 156, 55 | 245, 41 | 1,297 / 6,507 / 394 / 3,336 | 1.90, 1.81, 0.12 |

The ledger, the nodes' disks (1.2 MB) and the times are level. An earlier run, at `de90718`, found the stores growing by 37 kB a night. This is all of it:

| folder | kB a night | why | it ends |
|---|---|---|---|
| `models` | 21 | The heads of each version, which explain its logged decisions. | With the log, by the store's rule. Without a rule, never. |
| `sealed/views` | 15 | Each member's [sample of what each training of the towers disclosed](../docs/disclosure.md#seeing-your-own-exposure). | **Never.** It is 93 kB for each member and training here, and at most 0.8 MB with a larger table. |
| `updates` | 0.7 | The telecom's latest rows, the IDs of submissions, and erasures. | At one row for each customer, after a day, and never. All these nights fell on one day. |

So the stores do not quite level off. We kept the views, because what the bank has learned does not expire, and a report from the latest few would tell a member that it need not grade. At full size they come to 9 MB a year for each member.
We also decided against deleting a model once the log has no decision under it. A log that was moved to an archive, or deleted by mistake for one night, would then take with it something that cannot be made again.
Larger tables also leave 0.5 kB a night in `baselines`, which the same rule covers, and each day leaves a few small sheets in `conduct`.

**Memory** is level in the coordinator, the gateway and the ledger, and in the trainers from about night 150. The embedders' was still rising, by 0.1 MiB a night each. Most of that is memory that the allocator has not given back:

| five trainers, five embedders (MiB) | early | late |
|---|---|---|
| 2,000 customers, as above, nights 50 and 300 | 850, 684 | 1,035, 1,006 |
| the same without transparent huge pages, at `4dc70e5` | 284, 215 | 320, 256 |
| 100,000 customers without them, nights 20 and 160 | 564, 287 | 820, 387 |
| the same with `MIMALLOC_PURGE_DELAY=0`, nights 20 and 80 | 408, 228 | 440, 247 |

What is left in an embedder is 0.03 MiB a night with 2,000 customers, and 0.06 with fifty times as many, so it holds on to no table or roster. We have not traced it further.
