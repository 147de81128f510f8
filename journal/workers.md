# Workers

## The problem

One trainer did all of a member's work, so a night could not be shortened by adding a machine. The aim is a refit 6 times as fast from 1 worker to 8, and a training 4.5 times, with the same bits whatever befalls the workers.

## The design

**A worker offers itself to its own trainers**, twice a second. Two other ways were considered and not built. A list in the trainer's configuration needs a restart for each new machine.
The bank's directory would let the bank tell a trainer which addresses to dial inside its member's network. The bank is told only two counts, for `status`.

**Only the employer's own failure counts.** A task that fails at two workers is run by the trainer, so no error crosses the network, and a worker with a wrong mount cannot halt a run in its member's name.
The price is that a broken kind of task would only be slow. So the test counts, by kind, the tasks that workers have finished.

**A straggler's task is copied only into room that nobody wants**, once it has taken three times what is usual for its kind, or its worker has been silent for 3 s. The loser then rests for as long as it lagged.
The first draft had no such rest. Reading it again showed that a worker whose disk hangs would be free at once, and be the first choice for the next task.

**Sorted runs pass through the store.** Fetching them from each other's disks would save a write, but a lost worker would then take finished work with it, and workers would have to accept each other's calls.
With no workers they stay on the trainer's own disk, as before, and the same tasks read them there. That choice is made once for each file, so a worker that joins during a lone ingest helps only from the next stage.
A task reads twice from every run, so on the store it takes up to 128 MB of rows. By arithmetic, 40 million by 400 then needs about 93,000 reads to merge, against 370,000 with a task for each shard.

**A worker must prove that it reads the trainer's table.** The same inodes or ETags settle it at no cost. A worker with a copy hashes it once, and the trainer compares that with its own digest before it takes any rows.
Putting the digest in the task would be simpler, but no worker could then begin until the whole file had been hashed. A copy is not asked to hash the table or to pick its sample.

**The quota travels with each task**, so `store_quota_gb` stays one setting. Each writer measures the whole store again after a hundredth of it, so W workers can overshoot by about W hundredths.

## What stays at the trainer

- Hashing every ID to choose the bins' sample, in a `train` only, and scanning any column of strings that looks like numbers.
- Binning a CSV table, which is one stretch. Workers still merge it.
- At the bank, comparing the roster with the table once that contains updates.
- Picking the rows of customers whose updates are waiting.

## Figures

These are for a member of 600,000 by 200, from the start of a `train` until its table is stored. They are from a development build on a machine at a load of 230, so they are seconds of processor time, and noisy.

| | runs | trainer | workers | trainer's peak memory |
|---|---|---|---|---|
| before tasks | 9 | 3.6 (3.1 to 4.5) | | 1.1 GB |
| tasks, no workers | 9 | 4.1 (3.0 to 5.0) | | 1.2 GB |
| 3 workers | 2 | 1.5 and 1.7 | 5.9 and 6.7 | 0.4 GB |

**A lone ingest has become slower.** On a quiet machine, the whole stage for 2 million by 200 went from 2.0 to 2.3 s to 2.7 to 3.1 s, in three runs each. The roster's shards came in the same commits, and the two were not timed apart.
Above, the ranges overlap, but the median is an eighth higher. One untested guess is that each task has a new thread, whose memory is fresh.
Passing through the store and between processes about doubles the work at this size.

`bench/workers.py` gives each worker of one wide member two cores of its own, and its trainer two more. These are single runs on a quiet machine, for 4 million by 400, in steps of 32,768 rows and two epochs. **Both aims are missed.**

| seconds | 1 worker | 8 workers | times | aim |
|---|---|---|---|---|
| a training | 38.9 | 22.0 | 1.8 | 4.5 |
| its ingest | 18.0 | 9.4 | 1.9 | |
| a refit | 25.4 | 11.1 | 2.3 | 6 |
| its ingest | 15.7 | 5.3 | 3.0 | |
| its sealing | 8.2 | 4.7 | 1.7 | |

The trainer then still hashed the file and picked the sample itself, on its two cores. Both are now tasks, and their gain has not been timed.
The workers' processor time for a refit also rose from 39 to 66 s, which is unexplained. The narrow members and the hub had no workers, so their part of each stage did not shrink.
