# A cheaper night

## The problem

A refresh of narrow tables took 9.5 µs of processor time for each customer in 6.0.0, where decoding the Parquet takes 0.2. The aim was 4.5, and eight workers 4.5 times as fast as one.
**Both are missed.** The refresh takes a third less, and the workers' ratio has not moved.

## Figures

    taskset -c 0-13 python3 bench/refresh.py target/release/tribunal --nights 1
    python3 bench/workers.py target/release/tribunal --workers 1 8 --set learning.step_rows=32768 --set learning.epochs=2

Release builds of `2ae1bd51` and `b615f570` took turns on a quiet virtual EPYC of 32 cores, with the stores in memory. Every run is listed. The refresh has 16 million customers and five members of five columns.
The figure of 9.5 came from another set-up, so compare the columns.

| µs a customer | before | after | limit |
|---|---|---|---|
| members' ingest | 4.81, 4.01, 4.18 | 3.30, 2.98, 3.08 | 1.1 |
| the coordinator's IDs | 1.10, 1.17, 1.19 | 0.69, 0.70, 0.73 | 0.35 |
| members' sealing | 2.63, 3.16, 3.30 | 1.60, 1.67, 1.68 | 0.6 |
| examining, with the bundle and the report | 2.35, 2.34, 2.57 | 1.87, 1.92, 1.83 | 0.7 |
| the coordinator's roll-out | 0.40, 0.39, 0.41 | 0.26, 0.28, 0.27 | 0.05 |
| **all roles** | 11.61, 11.38, 12.01 | **8.00, 7.86, 7.90** | 2.8 |
| seconds | 18.7, 18.7, 19.6 | 14.6, 14.3, 14.0 | |

Without [the ring](#short-hashes), `0e819ff5` took 7.73, 7.84 and 8.40 µs on another such machine, in turns with `b0e0df23`, which took 10.70, 11.57 and 10.63.

The limit counts 19 short hashes at 77 ns, which the formats demand: an ID and a leaf at each member, and at the bank the ID twice, the held-out lot and six leaves. That is 1.5 µs. The rest is 7 fingerprints at 17 ns,
decoding, the towers, and 700 bytes written and read at the speed of memory. So examining, with the alerts' one rule, was level with 6.0.0's 2.3 before, and is now below it.

| seconds, 4 million × 400 | before | after |
|---|---|---|
| a training with 1 worker | 26.0, 27.2, 27.2 | 25.4, 25.8, 25.4 |
| with 8 | 10.3, 10.6, 11.0 | 9.6, 9.8, 10.0 |
| ratio | 2.53, 2.57, 2.47 | **2.66, 2.63, 2.53** |
| a refit with 1 | 18.1, 18.2, 18.6 | 16.8, 17.2, 16.6 |
| with 8 | 6.5, 6.9, 7.3 | 6.5, 5.9, 6.2 |
| ratio | 2.78, 2.65, 2.57 | **2.56, 2.89, 2.66** |

Both builds gave the same model digests and the same figures in the report, through a training, a refit on changed rows and a refresh. We tried 3,000 to 900,000 customers, Parquet and CSV, integers and strings of up to 98 bytes,
4 to 180 columns a member, members that lack up to 70% and know strangers, a history, a dated book, the anchored layer, and workers. Their tables, rosters and bundles' shards had the same digests. What depends on a run's random nonce differs between any two trials.

## What each change gained

These come from profiles on a busy machine, before and partway through, and not from separate builds. They are in µs a customer.

| change | before | after |
|---|---|---|
| The bank hashes an ID twice, where it did five times. Its sort carries four bytes of the key, and one pass makes the fingerprint, the tag and the held-out lot. With the next row: the coordinator's short hashes | 1.6 | 0.8 |
| Short hashes lay each block out ahead, which [was taken out again](#short-hashes): the members' | 1.3 | 0.9 |
| [Narrow towers](../crates/model/src/kernel/shallow.rs) keep a row in each lane, and no hidden unit is stored | 0.85 | 0.18 |
| Merging streams its entries past the roster, and finds repeats with a bitmap instead of a sort | 1.0 | 0.45 |
| The alerts' tests go through tiles of rows, and their history moves in runs | 0.6 | 0.3 |
| Threads that join a roster sleep, instead of spinning at the file's lock | 0.5 | 0 |
| The report works out only the half of a liar's book that the lie changes | 0.2 | 0.1 |

Two changes are for a store that is far away, and **were not timed on one**. A coordinator examines its own copy of the members' values, checked by digest, which spares two readings of the bundle: 10 GB at 250 million.
And up to 32 small shards of a table go to the store at once, where 8 did.

## Short hashes

| ns for an ID, on Zen 5 | |
|---|---|
| `blake3::hash` | 114 to 128 |
| 16 `Hasher`s, all filled and then all finished | 100 |
| the library's compression function on 32 prepared blocks | 75 to 80, and the preparing besides |
| the same in a ring, with the preparing in its shadow | 77 |
| its portable version, or the two in turn so that they use different units | 82 to 106 |
| its `hash_many`, 16 side by side | 7.5 |

`hash_many` takes only whole blocks, whose length goes into the hash. So it would change every key and seal. A format whose leaves were padded to 64 bytes would save 0.8 µs, and a new key 0.5.
**The ring is not shipped**, though the figures above had it. It called the compression function, which the library leaves out of its documents, with the specification's constants and flags. That is a piece of a hash of our own, and we write none. It is in `git show 949669ee:crates/charter/src/hashing.rs`. The compiler did not vectorise the library's SipHash.

## What stands in the way

**Fresh pages.** The kernel took from 2.2 to 5.7 µs in our profiles, by how many of the guest's pages the host still backed. A first write to one cost up to 3 ns a byte. Each member writes 42 bytes a row to sort it, and the roster three
times: as supplied, as joined, and into its store. Joining it as it arrives would save one of those. Sorting the ID in place of its key would save 16 bytes and cost two more hashes.

**Workers.** With eight, a training still spends 1.2 s on the refit, 0.4 on the roll-out and about 1 on examining and the report, none of which gets a worker in this benchmark. The aim allows 5.7 s in all.
The workers' own processor time also rises from 40 s to 66, and a busy machine's profile put a quarter of theirs at the kernel's spin locks. We did not find out how much of that is the one kernel and the shared cores.

| not built | why |
|---|---|
| Keeping each key from the first hash to the roster | Writing 32 bytes to a fresh page costs as much as the hash. |
| Reusing last night's roster if the list is the same | A real bank's never is. |
| Finding strangers by their prefixes alone | Among 250 million of each, a stranger shares one with a customer on one member in 300. |
| Pinning the roster before it is stored, so that members need not wait | A coordinator that died meanwhile would fail the run, if a customer had since been erased. Sending it ahead of the pin is safe, could save up to the 40 to 70 s that it travels at full size, and needs a new call. |

## Wrong guesses

Keeping freed memory for 30 s seemed to remove the trainers' page faults. It had only kept the training's memory, which no real night finds.
The narrow kernel first served every block with one output, and two tests of the exact sums, which read the hidden units, caught that.
