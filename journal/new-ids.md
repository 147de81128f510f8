# A limit on new IDs

With 57,230 outsiders on its roster, one `refresh` told the bank of 36,171 of the telecom's subscribers, and nobody was warned. A member cannot check who is the bank's customer. It can only count the IDs that it is asked about. With the default limit, a roster of 100,000 and the same number of outsiders now halts, and 8,000 pass with a warning.

## What is new

| option | why not |
|---|---|
| Not on the last roster | A broken export that is then mended, a rollback and a returning customer would all be charged. |
| Not on any signed roster | The bank learns the matches before it signs, so it would cancel each sweep. |
| A Bloom filter of all IDs | A false positive is a free question, and the bank can search for those. |
| One sorted file of all IDs, written each night | 2 GB a night at 250 million, and again on each trainer's disk. |
| **Every ID ever let through, as sorted pages that are only added to** | Chosen. A night writes only its new IDs. |

An ID is its key's first 8 bytes. A row matches only a fingerprint with that prefix, so the bank cannot ask under another.

We first meant embedders to hold only the recent IDs, beside the version's roster. That charged an erased customer who returns, and the register of erasures cannot excuse them, since the bank can erase anyone. Embedders now map all the pages, once for each process.

A sliding 30 days would often span two monthly exports, as on 1 February and 1 March, and halt a lender that grows by just over 1% a month. So months are the calendar's. The default goes by the month's largest roster: by the last alone, one broken export would cut it to 10,000, and could shut out the sound export after it.

With no limit nothing is kept, so a trial pays nothing. A member that sets one starts from the version that it last signed, which is also the upgrade. A history's roster is not kept after its run, so the next history is free.

## Ways round it

| the bank | what stops it |
|---|---|
| cancels the run, or never signs | The count is stored before the member matches anything. |
| asks two trainers at once | Each stores a claim, looks, and only then stores the IDs. With one note for both, the loser's IDs were known, and so free on its retry. |
| asks two embedders at once | A reply admits at most a fiftieth of the limit, or 1,024. A claim would cost each addition two more round trips. |
| hangs up before an embedder has written | It admits no more until that is stored. |
| pads a roster with repeats, to raise the default | Sizes count distinct IDs. |
| adds people beyond the limit, and waits for their updates | No line is sent for such a row, not even a withheld one. |
| says that its additions were answered already | Whether a row is sent depends on the count, and not on the bank's cursor. |
| measures replies | A reply used to end at the 1,024th addition that the table *has*, which counts matches. It now passes over the refused. |
| asks about a backlog | That call took any ID, with no addition at all. An uncounted one is now always said to have a row waiting. |
| asks for reason codes | Refused additions are noted in a folder that the release does not read. |
| restores its own ledger or store | The count goes by no run, term or version. |

An embedder at first took any answered addition that it had no note of for a refused one. Once a store and its disks had gone back, such a customer's updates were then reported as served, and never sent. It now counts them again, and losing the notes has made the room for that.

We thought of leaving additions beyond the limit unanswered, so that they would go through by themselves later. But a switch and a rollback wait for members' answers, so the limit would have blocked a rollback.

## Cost

These are builds without LTO, on a busy machine, with stores in memory.

**The count alone, at 250 million**, on 8 threads. The roster is 4 GB and the pages 2 GB, so reading them at 10 GB/s would take 0.6 s.

| | seconds | core-seconds | memory beside mapped files, MB |
|---|---|---|---|
| the first roster: compare, then store twice | 5.9 + 1.2 | 14.9 | 58 |
| a process loads the pages, once | 1.4 | 4.7 | 131 |
| a night with 165,000 new, four times | 0.83 to 0.86 | 4.9 to 5.3 | 53 to 96 |
| a night with 4.5 million new | 1.1 | 5.9 | 126 |
| looking up one ID that is new | 8.6 µs | | |

Against a real store, the first roster also puts 2 GB, and each embedder fetches that when it starts. That was not timed.

**A refresh of 4 million**, with 4,000 new, in three alternating rounds. The noise is larger than the cost, which by the table above is 0.1 core-seconds. In one profile each, the trainer took 4,350, 4,333 and 4,514 samples.

| | seconds | a trainer's core-seconds |
|---|---|---|
| before | 6.9, 7.0, 5.6 | 7.8, 7.1, 7.2 |
| unlimited | 8.0, 7.2, 6.0 | 8.9, 8.0, 8.8 |
| the default | 9.5, 6.5, 6.0 | 8.6, 8.0, 8.3 |

**An added customer's wait** until a gateway scores them in full. Each figure is a round's median in ms, of 15 single additions or 5 of a thousand. The slow store has S3's waits and tails.

| | folder, 1 | folder, 1,000 | slow store, 1 | slow store, 1,000 |
|---|---|---|---|---|
| before | 31, 35, 22 | 76, 107, 122 | 927, 873 | 1,617, 1,725 |
| unlimited | 29, 29, 29 | 85, 105, 84 | 910, 863 | 1,709, 1,617 |
| limited | 30, 36, 37 | 134, 123, 122 | 992, 1,074 | 1,614, 1,789 |

A limit costs one round trip to the store, to see what the other nodes have counted. Its note is written beside the one that additions already had. At first an embedder with no limit made that trip too, and a thousand took 1,819, 1,834 and 1,750 ms against 1,572, 1,493 and 1,566. It now looks beside a call that it already made. The folder's figures are from before that change.

## Left undone

Notes of new additions are never merged. An embedder that starts reads one for each 512, which is 24,000 a year if a book of 250 million grows by 5% that way.
`audit` has a history's matches only in all, and not for its new IDs, since only the seal tells the trainer which rows have a record.
