# Disk and memory at full size

## The problem

250 million customers must fit machines with 32 GB of memory and about 24 GB of free disk, which is 95 bytes a customer. [A night in shards](a-night-in-shards.md) left open whether a coordinator stays under 16 GB.

We expected memory to be the trouble, and it was the disk. Earlier work had moved everything large into files with no name, and `bench/memory.py` counted only anonymous memory.
At 16 million customers, a coordinator of `38859476` used 202 bytes of disk a customer in its second night. That is 50 GB at full size, and what a full disk refuses falls back on memory.

| waste | bytes a customer, from the objects' sizes | now |
|---|---|---|
| The roster, its list and the labels were cached as shards, and also joined into a mapped file | 42 | The mapped file is the only copy. |
| So was each of two versions' bundles | 52 | The same. |
| The served roster was joined by the overlay, by the run's second reading of its updates, and again to carry the history over | 32 | A process shares what it has mapped, and hashes it again before each new use. |
| That second reading built the alerts' table again | 22 | Its spool compares with the first table, and writes nothing while they agree. |
| The new seals and the carried history were cached between the passes of examining | 22 | They are read from the store. |

These do not all peak at once. We did not measure them one at a time.

## Options

| option | why, or why not |
|---|---|
| **One copy, in a file with no name** | Chosen. A coordinator or an embedder that restarts fetches any object over 16 MB again. Gateways keep their copies, since they must start without the store. |
| Mapping the cache's own shards | A file that is damaged in place would be believed, and every reader would have to know of shards. |
| Evicting cached copies when a nameless file needs room | It keeps every needless write, and the ingest's code would have to know of the cache. |
| Packing the members' replies while they wait to be pinned | They measured 9 bytes a customer under the anchored layer, where we had guessed 18. |
| Hashing several IDs in one vector | Hashes of one block are 35% of a coordinator's processor time. The library has no call for short inputs side by side, and we write no primitives. |

## Memory

The list of IDs, the roster, the tags and the labels are now written in place, in mapped files (`data/src/scratch.rs`). The unsorted IDs wait there too, in runs of 32 MB.
Each thread reads a stretch of the bank's Parquet file. Eight shards at once go through the draw, the history, examining and the alerts' table, where one to four did.
Every nameless file of these leaves 256 MB of the disk free, for what cannot fall back on memory.

**What failed.** We also put `load`'s shuffle of the customers in such a file. At 250 million it then took about 110 s to start, where it had taken 46. We put that down to the system writing out pages that are dirtied at random again and again.
It now shuffles at most four million runs of rows, and a shorter list gets the traffic that it got before. The loans' terms arrive in no order either, so they stay in memory.
A wide table's shards also went through those files by accident, until they were given a way of their own.

## Results

A training and then a refit, after an erasure and with 1,000 new customers. The layer is anchored, there are 10 columns in all, members hold 30% to 80% of the customers, and IDs have about 20 digits.
Each figure is a role's peak in one run, in MB, with the allocator's defaults. The machine was so busy that wall times mean nothing.

| five members, all labelled, 16 million | `38859476` (a build with `opt-level` 0 to 2) | `b759f28f` |
|---|---|---|
| coordinator's disk | 3,211 | 1,503 |
| embedder's disk | 1,025 | 512 |
| trainer's disk | 1,162 | 1,148 |
| gateway's disk | 837 | 837 |
| coordinator's memory while it first reads the labels | 969 | 549 |
| coordinator's memory | 1,585 | 1,995 |
| gateway's memory | 1,047 | 1,044 |

Both builds gave the same two digests. The coordinator's peak rose, which we take to be the shards in flight. It does not follow the rows:

| three members, a tenth labelled, `b759f28f` | 16 million | 64 million | in a straight line to 250 million, in GB |
|---|---|---|---|
| coordinator's memory | 2,167 | 2,075 | no slope |
| trainer's memory | 796 | 917 | 1.4 |
| embedder's memory | 181 | 208 | 0.3 |
| gateway's memory | 841 | 2,996 | 11.3 |
| coordinator's disk | 1,312 | 5,165 | 20 |
| trainer's disk | 1,086 | 4,520 | 18 |
| embedder's disk | 512 | 2,048 | 8 |
| gateway's disk | 702 | 2,804 | 11 |
| coordinator's processor seconds in the refit: labels, sealing | 24, 23 | 99, 84 | |

One sample of 495 MB for an embedder is left out. It came with 121 processor seconds that no embedder had used, so we take it for another process that had been given a stopped node's ID.

| commands at 64 million: anonymous MB | `38859476` | now |
|---|---|---|
| `load`, after an erasure | 3,352 | 317 |
| `check` | 555 | 190 |
| `export customers` | 231, and 1,305 on disk | 95, and none |
| `score --all` | | 573 |

`export labels` and `synth`'s outcomes are now written piece by piece. Their memory was not measured.

At 1.5 million customers, with a worker for each member, both coordinators had disks too small for their files, and were killed while each night sealed. The digests were those of `38859476` with no fault.

## What still grows

By a count of the allocations, in bytes a customer. The sizes above are too small to show these beside the shards in flight.

- A coordinator has 7 bits for each member in each of two versions, about 6 bytes while it draws the labels, and 4 for each application field, with 4 more while it profiles them. With five members we expect about 6 GB in all at full size.
- A trainer without workers has a checksum of 4 bytes for each row.
- Whoever maps a roster has half a byte for its buckets, and one byte for the marks of a list.

A coordinator's disk is close: 94 bytes a customer with five members, all labelled. A history adds a second roster and list, which would not fit 24 GB.
It still reads the bank's IDs itself, so workers do not shorten that stage, and a CSV file is read by one thread.
