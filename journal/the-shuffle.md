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
The coordinator stores its copy with the version from the start, and only reads it back later. None of this has been timed at that size.

With three narrow members of 4 million on 8 cores, which is the fixed part alone, a refit went from 7.6 to 6.1 s and a training from 8.8 to 9.2 s. The disk was shared, and another refit before the change took 20 s, so that shows little.
A timeline of the refit has 2.0 s of reading IDs and labels, 1.0 of merging, 0.8 of sealing, 1.4 of checking seals and examining, and 0.6 for the report.
**About a third of the processor's time there is BLAKE3 on single blocks**: the coordinator hashes each ID six times, and each member's leaves again. Its library cannot hash many short inputs at once.
The same holds [a narrow table's ingest](ingest-in-stretches.md#what-cannot-go), which was not worked on. Keeping the keys would take 8 GB at full size.

## What failed

- **Resting whoever lagged.** One paused worker held up every task that needed its rows. All the others were then rested as stragglers, and the trainer finished the ingest alone. A task that reports a loss now counts against nobody.
- **Finding each key in a slice of the roster by itself** took twice as long as the whole roster's search, which works in stages. It now does too.
- **Sorting the report's applicants**, so that their verdicts would be predictable, left that part at about 3 s of processor time in a build without link-time optimisation. Its parts do now run side by side.
