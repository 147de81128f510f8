# The bundle in shards

**Problem.** A bundle took 54.7 bytes a customer, so two versions of 250 million would take 27 GB. Each of its parts was one object: the roster would be 4.1 GB, fetched
as one stream, hashed on one thread, copied once more, and synced to the disk before the next began. Every command that read a bundle held all of it.

All figures are from a build with `opt-level = 2`, on 32 cores that others kept busy. Trust the bytes and the processor time more than the rates.

## What a shard is

The keys are cut into the least power of two of equal ranges whose square, times 4,096, covers the roster. That is 2 shards at 6,000 customers, 16 at a million and 256 at 250 million.
A fixed million rows a shard gives the same 256, but then no test has two shards unless the size is a setting, and a roster of 4 million has too few tasks for eight workers.

The shards and their index lie in one folder, each under its digest, and the index's digest stands in the manifest where the file's did. Backups, restores and retention go by folders, and did not change.
We wrote a call that deleted one object and spared the shards that others shared, and removed it, since nothing needed it. An object that does not begin as an index is one that an earlier release wrote whole.

A seal's pages have 1,024 rows, and a range of keys ends anywhere. Pages that began anew in each shard would have changed every receipt, and every verifier. So a shard returns the loose leaves at its two ends,
at most 64 KB, and whoever finishes the seal joins them. The root is the same however the roster is cut. The index holds the key of the salts, so its digest tells a member as little as the file's did.

## Packing

| option | bytes a customer, with five members | why not |
|---|---|---|
| a byte a value | 54.7, measured | |
| four bits a value, with each row padded to whole bytes | 42.7, by arithmetic | over the target of 42 |
| four bits a value, by the charter's levels | 40.7, by arithmetic | A member may send bytes between the levels. Rounding them would change what it sealed, and refusing them is a new way to halt a run. |
| **a palette of the bytes that occur in each shard** | **36.6, measured** | |

The palette knows nothing of the model, so it also packs the alerts, and it did not have to change when the anchored layer's levels did. Eight members under that layer took 31.7 bytes.
A member that does not round costs its 7 bytes as before, so the target holds for one such member, and not for all four.

Reading a packed row takes 9 to 10 ns where a plain one takes 6, with both in the processor's cache. That is some 15 ns more for an application. We did not measure a gateway's rate before and after.
The first build looked for a row's shard twelve times, twice for each seal. Now all seals must be cut alike, and it looks twice. Compiling the case of four bits apart gained nothing that we could see.

## Fetching

Each shard is read straight into its place in one mapping, and hashed there in pieces of 256 KB. Sixteen are on their way at once. A gateway does this on a runtime of low priority,
with connections of its own, and on no more threads than it has cores: 56 threads that each give way would together outweigh those that answer.

| `bench/fetch.rs`, five rounds | the store alone | into a gateway with an empty disk |
|---|---|---|
| three S3 servers with TLS on the same machine, 16 million customers | 1.1 to 1.5 GB/s | 0.7 to 1.2 GB/s, or 65% to 86% |
| a folder in the page cache, 32 million | 22 to 32 GB/s | 7 to 11 GB/s, at 0.5 core-seconds a GB |

The second store is only a copy in memory, so hashing and fresh pages are the limit. Run at ordinary priority beside 100 busy threads, the yardstick kept its speed and the load fell to 13% of it, as it is meant to.

The copy on the gateway's disk is synced a megabyte at a time, which is slower than a good store. So an object over 16 MB is copied after it is loaded, one shard at a time. If the power fails meanwhile,
the rest is fetched again. We also tried not to sync small shards, and the test of a gateway that loses power showed that it then cannot start without its store. They are synced.

## Other readers

They lay the shards in a file with no name, and map it. Mapping the cache's own files would save that copy, but a file that is damaged in place would then be believed. Nothing can open a nameless one.
A disk that returns other bytes than it was given is still believed, as swap would be, which is why gateways do not do this. Objects up to 16 MB stay in memory, and so does any if the disk is full.
Fetching only the shards that a command touches would make one receipt quicker, but every read of a row could then fail or wait.

## Memory

`bench/bundle.py` gives the peak of anonymous memory, in MB. Each figure is one run.

| | 1 million, before | 4 million, before | 2 million | 8 million |
|---|---|---|---|---|
| a gateway with one version | 106 | 268 | 227 | 394 |
| through a roll-out | 249 | 713 | 392 | 804 |
| `contributions` | | | 241 | 201 |
| `check`, of one second's answers | | | 169 | 453 |
| `score --all`, on four threads | | | 427 | 899 |

A roll-out grew by 155 bytes a customer, and now by 69, which is two bundles. That makes about 18.5 GB at 250 million, which we have not run.
At 2,000 applications a second, every answer was on time through both roll-outs. In three of four earlier runs, beside 200 to 500 busy threads, only 68% to 86% were. We had no control for those.

The last two rows look as if they grew with the roster, so we mapped the five seals alone, as a command does. At 8, 32 and 64 million customers that took 410, 645 and 600 MB, where the seals have 170, 680 and 1,350.
It seems to go by threads, of which the loads started 280 to 510, and not by rows. Sharing one bound among a command's loads, as a cache does, might remove most of it.
