# A shorter night

## Problem

At 40 million customers and 2,000 features a night took 612 s, of which the ingest was 404. Members waited 73 s for the coordinator's work on the roster and the labels. Then each read its file three times:
the IDs, every cell to fit the bins on 32,768 rows, and every cell again to bin it. With only 200 features it still took 8 minutes, so much of the cost was for each row.

## What changed

- **Reading needs no roster.** Every roster is in the order of its customers' keys. So a member sorts its rows by key, and meets the roster only when it writes its shards.
  That lets it start as soon as the run does, turns a random look-up for each row into a merge, and finds duplicate IDs in the same sort.
- **The fit decodes only the sampled rows.** Parquet's pages are still decompressed. CSV is still read whole, since any cell can show that a column does not hold numbers. The streamed generator
  makes only the sampled rows, which is a larger saving than a real file gets.
- **A number's bin comes from a table of its leading bits**, and then from one or two steps of bisection where there were eight. The common types are widened without Arrow's cast.
- The coordinator tosses coins on all its threads, and stores the roster while it draws the labels.

| not built | why |
|---|---|
| Fit on the first rows, or on a few row groups | The model would depend on the order of the file. |
| Bin under the served version's bins while fitting new ones | It saves a pass only if the data has not changed. |
| Send the roster first and the labels later | Members would still wait for the roster, and the fit would gain nothing. |

## Figures

    tribunal synth --out data --customers 8000000 --features 200
    bench/night.sh data

The whole consortium ran on one machine of 32 cores that ran nothing else, with 4 threads a node. The builds took turns, three times each. Both gave the same model digests. The changes were not timed one by one.

| seconds | `3eebdff` | `7873169` |
|---|---|---|
| Parquet, 8 million × 200: ingest | 12.1, 14.5, 14.8 | 6.6, 6.9, 6.6 |
| the whole night | 34.7, 42.6, 42.3 | 34.1, 31.8, 30.7 |
| streamed, 2 million × 2,000: ingest | 24.0, 21.9, 21.8 | 12.3, 12.7, 12.9 |
| the whole night | 47.5, 46.9, 45.7 | 37.8, 39.2, 39.2 |

On the streamed world, training took about a second longer in every run of the new build. We did not find out why. A trainer now holds 40 bytes for each row while it reads.

## The second round

Those changes brought the night at full size to 490 s, and the aim was 420. So we sampled every machine's processors, network and disk every 3 s, and profiled the bank's trainer at 10 million × 2,000.

- **The generator was 60% of reading**, and half of that was `expf`, which branches on its argument. The generator now has no such branches. Its own `exp` differs from the library's in the last bit for
  1.5 arguments in a million, and a world of 100,000 × 400 gave the same Parquet files byte for byte. This makes the benchmark cheaper, and does nothing for real files. Rows are also spilled on all threads.
- **Members waited while the bank stored its roster and its list of IDs**, which are 1.8 GB, and loaded the alerts' history. All that now happens while they seal.
- **The trainer is idle while it uploads its table.** It now sends 16 shards at once, in any order, where it sent 8 in order. With three store servers of 2 cores, that raised 118 MB/s only to 130.
  It later went [back to 8](updates-at-full-scale.md#what-was-slow), still in any order.

| seconds, one run each, on the same machines | the bank's reading | its upload | ingest | sealing | the night |
|---|---|---|---|---|---|
| 10 million × 2,000 with no delay between sites, before | 35 | 42 | 76 | 19 | 127 |
| after | 19 | 38 | 59 | 13 | 102 |

At full size the night took 413 s. We then generated a batch at a time, split binning into two passes, and had gateways fetch two parts of a bundle at once. That night took 446 s. The coordinator's work on the labels,
which had hardly changed, took a third longer too, so the machines hid any gain in reading. The roll-out fell from 60 and 51 s to 44 and 37. [All the nights](full-scale-runs.md#training) are listed.

| not built | why |
|---|---|
| Train while the table is still on its way to the store | It could hide about 100 s, and is the largest gain left. But a trainer that was lost meanwhile would have to read its file again, and the run would fail if that had changed. |
| Compress the shards | The bank chooses the roster, so a shard's size would tell it about chosen customers' cells, through the store's quota or the time taken. |

## The third round

On fresh machines `4dc70e5` took 412 s, and 522 s under 30,000 applications and 10,000 updates a second. Sampling every machine every 2 s showed where. The store servers were short of
processor time, at about 40 ms for each megabyte, so the way to a quicker upload was to send less.

- **Shards are packed in the store.** A cell takes the bits that its column's bins need, which is about 6 of 8 on the synthetic world. The size follows from the member's own file and the number of rows, so the objection to
  compression does not apply. The trainer's own copy stays at a byte a cell, since it is read in place.
- **A step may have 32,768 rows.** The old limit of 16,384 made 2,308 steps where the default aims for 1,000, and trainers were busy for a sixth of each. The AUC went from .8131 to .8129, with a standard error of .0018.
- **All members' seals are examined at once**, if they fit in 2 GiB. Two at a time, the five took three turns of 13 s.
- **Large objects travel side by side.** One transfer runs at 35 to 45 MB/s, so a roster takes 15 s or more. It now goes to the member's store during the reading, and comes to a gateway beside the embeddings.
- **An embedder fetches a roster before it is asked about it.** That took 12 s out of the first updates, and out of each roll-out with updates. The slowest of the first updates took 6.7 s instead of 13.3.

| seconds, one run each | ingest | training | sealing | roll-out | all |
|---|---|---|---|---|---|
| `4dc70e5` | 218 | 112 | 54 | 27 | 412 |
| with these changes, on other machines | 248 | 88 | 41 | 29 | 409 |
| `4dc70e5`, under load and updates | 252 | 106 | 52 | 111 | 522 |
| with these changes, likewise | 192 | 86 | 46 | 92 | 417 |

In the second row, one trainer's host took a third of its processor time, and the other four members had finished by 200 s. The changes were not timed one by one. [The final runs](full-scale-runs.md) followed.

| not built | why |
|---|---|
| Upload the rows while reading, in the file's order, as the table | The store would hold customers who are not on the roster, including erased ones. |
| The same as a temporary copy to pin, with the shards following during training | It would save about 90 s of a training, but nothing on the 29 nights of 30 that only refit, and it needs a second way to recover. |
| More volumes in SeaweedFS, to spread the writes | We added 24 to three stores. They took 130 to 150 MB/s, and one that we left alone took 122, which is within the noise. |

What is left of a roll-out with updates is the coordinator loading the bundle that it has just made, and then about 45 s in which each embedder replays the night's updates on one thread, at 28,000 rows a second.

## Pauses that were not

`status` called a member late once it took three times as long as the others, which any member does beside one with a single column. A trainer now says in each ping whether it is working through its rows.
Our first version said so whenever a call was open. An existing test then showed a member whose store hung as `running` for a minute, and named it for the time. A liar can still claim to be at work, but only until its quota of time runs out.

At full size, pings also queued behind the roster on its way to each member. A piece of it that the member takes in now counts as an answer.

After a fault, every member loads and checks its table before the next step. That is not much quicker than it was, but `status` now says that the run is resuming.

## Wrong guesses

We took the hottest symbol of the trainer's profile that was not a matrix product for the bisection. It was as hot after the bisection had gone.

We expected the upload to grow with the number of store servers. Three took 130 MB/s, five 125 to 160, and seven 160 to 180.

`bench/night.sh` has since been deleted. Commit `4dc70e5` has it.
