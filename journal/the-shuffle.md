# The shuffle

## The problem

On S3, [four workers made a night longer than none](the-number-at-the-target.md#workers). We put one member's table and store on a local Garage behind nginx, and counted the proxy's log.
The table had 2 million rows by 413, in 1.26 GB of Parquet. There were five causes.

1. A training read the file three times: for the sample, the digest and the bins.
2. Sorted runs were put to the store, and each later task read two small ranges of every one. Those calls grow with the square of the rows.
3. A shard was merged at one worker, and then fetched by whichever trained on it.
4. The roster was put twice, and read back by every worker.
5. A call's server followed from its object's name, so all workers read a file through the same server. One server cannot show this. We found it by reading the code.

## What each change gained

Each row is one change, and has its own objects. These are single runs with four workers, and all gave one digest.

| calls, and MB | a training before | after | a refit before | after |
|---|---|---|---|---|
| the file, fetched once | 613, 3,802 | 237, 1,260 | 396, 2,531 | 203, 1,260 |
| sorted runs, left on the workers' disks | 5,088, 1,915 | 0 | 5,087, 1,915 | 0 |
| shards, merged where they are trained on | 105, 2,043 | 69, 1,342 | 76, 1,480 | 66, 1,283 |
| the roster, stored once | 494, 304 | 299, 68 | 494, 304 | 299, 68 |
| **all of those** | **6,300, 8,064** | **605, 2,670** | **6,053, 6,230** | **568, 2,611** |

What is left is the file once, and the shards put once and read back once, which is a seal's check of the store. At 40 million rows that is 50 GB, so a refit within 100 s needs a store that moves 600 MB a second.
The machine's load was over 200, so the clock said nothing. The gain from spreading a file's reads over the servers was not measured.

## The design

**Each stretch is fetched whole, in reads of 8 MB, and hashed as it arrives.** A refit holds it in memory while it is binned. A training keeps it in nameless files through its three passes, which prefer the same worker.
Those files take at most half of the disk's spare room, and go if it runs low. Whatever is not there, or fails its checksum, is read from the table again.

**The digest is unchanged**, since 4.0.0 has stored some, and they say which updates a table contains. It covers pieces of 8 MB, which do not end where stretches do.
Fetching whole pieces would have had every worker fetch nearly all of a narrow table. So each stretch hashes leaves of 64 KB, and BLAKE3's library joins them.

**Runs stay where they are made**, and a task fetches its share in one call to each worker. [We had rejected that](workers.md#the-design), because a lost worker takes finished work with it.
But a run follows from its stretch alone, and is named after its checksums. A task that cannot read one says so, and the trainer has all of that worker's stretches binned again. If the file has changed meanwhile, the ingest fails as it would have during the first reading.
A worker that loses its runs twice is given no more, so workers that cannot reach each other only cost time. Nobody fetches from a trainer, which hands its own runs to a worker. If there is none just then, it merges that file alone.

**CSV is cut at line breaks.** Workers first count each stretch's rows, which also tests the cuts. A cut within quotes, a row of totals, a cell that looks like several rows, or any encoding but UTF-8 leaves the table whole, at the trainer.
A training still fits its bins there, since any cell can show that a column holds no numbers. The gain was not timed.

| not built | why |
|---|---|
| Pushing each range of keys to its owner while binning | A lost worker would then have had a part of every stretch, and the whole file would be binned again. |
| One fetch for the search for moved rows, the strangers and the shards | Each still fetches the cells for itself, between workers. The benchmark's tables have no strangers or changed rows, so it flatters us by up to three such passes. |

## The part that no worker shares

Members already binned while the coordinator read its IDs. But at 250 million, 285 s then passed between the start of the term and training, and the code showed a roster of 4 GB on that path four times.
A trainer asked its store for each shard in turn, put them all, put them again for the version, fetched them again and read them back.

The bank names its inputs in every term, so they now wait on the trainer's disk. The version's copy is put while the table is merged, and read back while that is sealed. A task brings its own rows of the roster.
The coordinator stores its copy with the version from the start, and only reads it back later. None of this has been timed by itself at that size.

With three narrow members of 4 million on 8 cores, which is the fixed part alone, three refits took 4.9 to 12.0 s before and 4.6 to 5.6 s after. The disk was shared, so that shows no gain for certain.
A timeline of a slower build's refit has 2.0 s of reading IDs and labels, 1.0 of merging, 0.8 of sealing, 1.4 of checking seals and examining, and 0.6 for the report.
**Over a quarter of the processor's time there is BLAKE3 on single blocks**: the coordinator hashes each ID six times, and each member's leaves again. Its library cannot hash many short inputs at once.
The same holds [a narrow table's ingest](ingest-in-stretches.md#what-cannot-go), which was not worked on. Keeping the keys would take 8 GB at full size.

## What failed

- **Resting whoever lagged.** One paused worker held up every task that needed its rows. All the others were then rested as stragglers, and the trainer finished the ingest alone. A task that reports a loss now counts against nobody.
- **Finding each key in a slice of the roster by itself** took twice as long as the whole roster's search, which works in stages. It now does too.
- **Sorting the report's applicants**, so that their verdicts would be predictable, took that part only from 1.37 to 1.23 s of processor time, in one run each. It could go again.
- **Keeping the whole reading**, to bin from again, also kept a lone trainer's sorted rows until its last shard. That filled a disk at 40 million. After 0, 20 and 40 of 46 shards they now take 126, 80 and 21 MB, where they stayed at 126. No test guards this.

## The release's figures

These are all the runs of `a64ba490` with that last fix, on an otherwise idle virtual Zen 3 with 32 cores. It also has the towers' training in bytes. Each size gave one digest.
The three rounds of `bench/cores.sh` ran side by side, and beside `bench/ingest.py`, each on 8 cores of its own.

| seconds | a training | a refit | ratios of medians | aims |
|---|---|---|---|---|
| **`bench/workers.py`**, 4 million × 400, in two epochs of steps of 32,768: 1 worker | 30.1, 26.0, 30.4 | 18.7, 16.7, 19.1 | | |
| 8 workers | 11.1, 10.0, 11.4 | 6.9, 6.5, 7.0 | **2.7, 2.7** | 4.5, 6 |
| 2 million × 1,600: 1 worker | 54.5 | 34.2 | | |
| 8 workers | 16.3 | 9.9 | **3.3, 3.5** | |
| **`bench/cores.sh 400000`**: 1 core | 62.7, 65.5, 62.4 | 20.3, 21.0, 19.6 | | |
| 8 cores | 13.5, 14.1, 13.1 | 4.1, 3.7, 4.0 | **4.6**, 5.0 | 5 |

The wider table has twice the shared work and half the customers, so that fixed waits count for less. Its ratio is still low, since **eight workers use one and a half times the processor time of one**: 86 s against 57 for its refit.
Only they send rows over TLS, and they share one machine's memory and disk. We did not profile that.

| **`bench/training.sh`** | thousand rows a second | median over PyTorch's |
|---|---|---|
| PyTorch 2.10 from conda-forge, with 1 thread a process | 162, 166, 210 | |
| with 2 | 122, 135, 142 | |
| ours, with no commits | 301, 335, 348 | 2.0 |
| with a commit every 32 steps | 313, 252, 264 | **1.6**, where the aim is 2 |

| **`bench/ingest.py`**: processor seconds, the best and worst of three | pyarrow | ours | best over best |
|---|---|---|---|
| 1M × 400 | 3.18 to 3.78 | 8.13 to 8.57 | 2.6 |
| 8M × 10 | 0.61 to 0.73 | 5.09 to 5.29 | **8.3** |
| CSV, 0.26M × 200 | 3.03 to 3.10 | 8.54 to 8.69 | 2.8 |
| CSV, 2M × 10 | 1.22 to 1.32 | 5.89 to 6.72 | **4.8** |
