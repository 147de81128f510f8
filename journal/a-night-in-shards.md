# A night in shards

## The problem

A night kept something for every customer in memory, and stored it in one object. `bench/memory.py` runs a training and a refit at two sizes, on narrow tables, and samples each role's anonymous memory.
At 2 and 4 million customers and five members, on a busy machine, `6a0b5f81` grew by this much.

| what grew | bytes a customer | where it would break |
|---|---|---|
| The coordinator while it sealed: every member's embeddings, the history twice, the views, and the served version twice | 188, measured | 16 GB at 85 million |
| The coordinator while it read the labels: each labelled key, and the draw three times | 153, measured | 105 million |
| The coordinator in a roll-out: a roster and the alerts' state for each of two versions, and one bundle | 135, measured | 120 million |
| `max_roster_mb` | 16.5 | 130 million |
| One put of the draw | 33 | 5 GB at 150 million |
| One put of the list of IDs, or of the roster | 17 | 300 million |
| An embedder in a roll-out, and a trainer while it sealed | 51 and 49, measured | 320 million |

## The design

**Files are cut at the shards' keys.** The roster, its list, the tags, the labelled rows, the labels and the loans' terms each end with their rows. The index holds the header, so joining gives the same file back, mapped from the disk, and no reader changed.
The roster's buckets and the list's offsets are now worked out on loading. A file of up to 16,384 rows stays whole, which is also how the files of 4.0.0 are read.

**The draw is never mapped.** It cannot be replaced, so a bad disk must have no way into it. Each shard comes from the store, is merged and goes back. A draw that gains nobody is not written, so one from 4.0.0 stays whole until it first does.

**Alerts take two passes, and a short one before them.** Every test that looked at all customers turned out to need only counts.

| pass | over | gives |
|---|---|---|
| rises | the first 262,144 rows | each member's threshold |
| crowds | every shard | leaps by view and peak, and favourites by view and the others' view |
| overhaul | every shard, only if new towers have moved a member's views both ways | the last leap that is kept |
| raise | every shard | the alerts, their seal and the next history |

Each shard's part in a pass is a task, as are sealing a shard at a member and bundling it at the bank. The bank stores nothing of a reply before it is pinned, so replies first go to a file with no name.

**Examining updates** took 26 bytes a customer for each version. The sealed views and peaks now lie in a mapped table, and only changed rows and seven bits a member stay in memory.

**The bank's IDs** are dealt into 256 buckets, each freed once it is sorted into the list. That holds 5 bytes and the ID for each row, where it held 24 and the ID. Its gain was not measured.

| not built | why |
|---|---|
| Reading every object a shard at a time, with nothing mapped | Look-ups by row, in the training's steps and for updates, would have to wait for the store. |
| A task for each member and shard at the bank | Each would carry the shard's fingerprints, which are twice the size of its embeddings. |
| Storing each shard's views between the passes | They are half the size of the packed embeddings, and take less time to work out than to store. This was reckoned, not timed. |
| Sorting the bank's IDs on the disk | With IDs of up to about 30 bytes, memory suffices. |

## The result

A cluster of 400,000 customers was trained by `6a0b5f81`, and given replays at two members and a smaller roster. Two refreshes from one copy of it, by each build, gave every customer the same risk, status and action.
All 367,189 noisy labels were kept, and a rollback gave the old answers. In another, `reasons` for the old version were the same bytes after five refreshes.

The largest peak of each role, in MB. `e76dda67` is before the IDs were dealt into buckets.

| | before, at 2 and 4 million | `e76dda67` | in a straight line to 250 million, in GB |
|---|---|---|---|
| coordinator, reading the labels | 399, 706 | 382, 518 | 38, then 17 |
| coordinator, sealing | 496, 872 | 440, 655 | 47, then 27 |
| coordinator, roll-out | 349, 619 | 465, 584 | 34, then 15 |
| trainer, sealing | 142, 240 | 89, 110 | 12, then 2.6 |
| embedder, roll-out | 103, 206 | 24, 36 | 13, then 1.6 |

**So these sizes do not show that a coordinator stays under 16 GB.** We expect that it does, since the straight line overstates it. Between these sizes a shard doubles, and so does all that is in flight, but from 4 to 250 million it grows only eightfold.
If all 655 MB grew so, that would be 5.2 GB. What still grows with every customer comes, by a count of the allocations, to 12 bytes in sealing and 25 in reading labels with IDs of 10 bytes: 3 and 6 GB. A run at 16 and 64 million would settle it.

A coordinator of 200,000 customers grew with each refresh, which looked like a leak. It levelled off at 275 MB after 12 of them, where `6a0b5f81` did at 135. We take that for the allocator keeping shard-sized blocks for each thread, but did not prove it.

Each application field adds 8 bytes a customer while the labels are read. `export labels` builds its whole file in memory. Mapped files are not counted here: they need the disk, and a coordinator is slower once the page cache cannot hold them.
