# A night's waits

## The problem

From files to a served model, `38859476` was slower than 4.0.0, and [workers](workers.md) and [cores](exact-sums.md#figures) shortened a night far less than they should.
We sampled every process with `perf` through a training of 2 million customers by 200 features on 8 cores, and counted each role's busy cores in every 0.4 s. Most stages kept two or three of them busy.

## What each change gained

These are one profiled run before and one after, on a busy Zen 5, without link-time optimisation. The changes were built together, but each has its own part of the timeline.
`perf` makes a switch of threads far dearer: the second run took 29.6 s, and 16 to 18 without it. So the table overstates the gains of waking fewer threads. The model's digest did not change.

| what waited | change | seconds before | after |
|---|---|---|---|
| Each shard of the roster took its own call and sync, in turn. | One call brings them all, and eight are stored at once. | 1.6 | 0.5 |
| Each of the lesson's 1,000 steps woke the pool four times. | Towers share nothing, so each takes up to 32 steps on a thread of its own, over inputs that are decoded once. | 4.2 | 1.4 |
| The refit gathered a row and took a sigmoid at a time. | It takes blocks of 256 rows, and Newton's sums are parallel. | 2.8 | 0.9 |
| A seal loaded each piece of the table for two of the roster's shards, and then read it from the store to check it. | One task reads a piece from the store, checks it and embeds it. | 2.8 | 1.5 |
| A member's step woke the pool three times. | It goes backward and forward in one visit. The heads' sigmoids are vectorised, and an epoch is sorted in place. These were not timed apart. | 17.6 | 14.1 |

Packing a shard went from 2.03 to 0.96 ns a cell, and unpacking from 2.40 to 0.87, timed alone on 400 columns. Seven columns go through 256 rows at a time. [Tiles of 32 rows](ingest-in-stretches.md#what-failed) had gained nothing.

The lesson now has only as many threads as the bank has towers, and each tower widens the inputs for itself. On one core its stage is therefore no quicker, although the refit in it is.

## Figures

Release builds took turns three times on a virtual Zen 3 with 32 cores, and every run is listed. `2cf75da3` also examines eight shards at once, and reads the bank's IDs in parallel.
The host took processor time away in the first round and in the second half of `2cf75da3`'s third, so only the middle round is clean for both. Both builds gave the same digests.

| seconds | 4.0.0 | `38859476` | `2cf75da3` |
|---|---|---|---|
| **files to a served model**, as in `bench/number.sh` | 18.6, 14.3, 13.8 | 16.6, 16.9, 19.8 | 17.4, 12.2, 12.3 |
| its ingest, training, refit and sealing, in the middle round | 2.2, 7.6, 2.1, 1.9 | 2.8, 6.1, 4.9, 2.9 | 1.9, 5.5, 1.9, 2.4 |
| **`bench/workers.py`**, in two epochs of steps of 32,768: a training with 1 worker | | 51.7, 34.6, 38.4 | 40.3, 31.3, 30.5 |
| with 8 | | 24.6, 16.8, 18.5 | 14.8, 14.1, 28.0 |
| a refit with 1 | | 34.4, 21.4, 23.5 | 23.0, 18.8, 18.9 |
| with 8 | | 15.0, 9.8, 10.5 | 7.0, 7.6, 14.6 |
| **400,000 × 1,000**, as in `bench/cores.sh`: a training on 1 core | | 123, 85, 91 | 94, 87, 111 |
| on 8 | | 29.8, 20.5, 21.6 | 15.3, 17.3, 37.1 |
| a refit on 1 | | 42.1, 28.8, 34.9 | 21.7, 24.2, 32.5 |
| on 8 | | 7.0, 5.3, 5.3 | 3.7, 4.3, 4.0 |
| **thousand rows a second**, as in `bench/training.sh`; PyTorch did 139, 173, 189 | | 125, 167, 173 | 202, 181, 84 |

| ratio of medians | before | after | aim |
|---|---|---|---|
| a first training's time over 4.0.0's | 1.18 | 0.86 | under 1 |
| 8 workers over 1: a training, and a refit | 2.1, 2.2 | **2.1, 2.5** | 4.5, 6 |
| 8 cores over 1: a training, and a refit | 4.2, 6.6 | 5.4, 6.1 | 5 |
| rows a second over PyTorch's | 0.96 | **1.05** | 2 |
| ingest's processor time over pyarrow's, for ten columns of Parquet, and of CSV (median of ratios) | 7.2, 4.8 | **7.7, 5.2** | 3 |

To save time, the run on one core went on beside the workers' runs, and the two on 8 cores beside each other, all on separate cores. That flatters the ratio of cores: the middle round gives 5.0, and against the 80.7 s that one core took alone it would be 4.7. So that aim is about reached, and not clearly passed.

## What stops the rest

**Workers.** Fit the middle round to a fixed part and one that is shared among workers. A refit is then 6.0 s and 12.8 s, and a training 11.6 s and 19.7 s. The aims allow fixed parts of 0.6 s and 2.5 s.
The fixed part includes the bank's reading of IDs and labels, the narrow members, examining, the report and the one disk, none of which gets a worker in this benchmark.
Cheaper tasks shorten the night but lower the ratio: eight workers now spend 40 s of processor on a refit, where they spent 56. A step still takes about half as long with eight workers as with one, and we have no usable profile of that.

**PyTorch.** Its towers do 53,000 multiplications for a row going forward, and our seven do 123,000. Integers of 16 bits give twice as many for an instruction as floats, so at equal efficiency we would run at 0.86 times its rate, or about 1 with the rows of zeros skipped.
Twice its rate needs weights of 8 bits or smaller towers. Both change the model, and neither was tried.

**Narrow tables and CSV** were not worked on. Hashing each ID twice already takes twice pyarrow's time. BLAKE3's library hashes many inputs at once only if they are whole blocks, which would change every key. A CSV table is still binned by the trainer alone.

**Fresh memory.** Clearing new pages was 8 to 16% of the trainers' processor time, and 36% of the workers' during an ingest, on a virtual machine. A trainer peaks at 1 GB for a table of 80 MB. Without huge pages that was 0.7 GB, and its ingest was no quicker, in one run.

| not built | why |
|---|---|
| Threads that spin between steps | They would take the processor from gateways and other members on the same machine. |
| Supplying shards in calls side by side | A trainer takes calls in turn, so those that wait could fill the connection's window and stop the one that is being read. |
