# Fresh rows

The target was 5,000 single-row submissions a second at one member, each served everywhere within 1 s at p99, aiming at 250 ms, and 50,000 rows a second in bulk.
With 400 columns, the new log took under 500 submissions a second on 3.5 cores, and served under 20,000 rows a second in bulk.

## The limit

A row is about 3 KB of text. Parsing it twice, compressing it and embedding it is about 50 µs, and its HTTP call about 30 µs, so 5,000 a second need about 0.4 of a core.
The path has five syncs in a row: the batch, the journal, the entry, the ledger and the gateway's floor. That is 10 to 25 ms. Nearly all of the measured cost was per column of each submission, and nearly all of the wait was timers.

## What each change gained

These are from `bench/fresh.sh`, in runs of 15 s, on 32 cores that other work kept at a load of 100 to 200. So the cores are sound, and the tails include that load. Most builds got only one to three runs, and all are shown.
Times are from when a row was due until `/v1/served` reported it. Gateways answered from it about 100 ms before that. In no run of the feed did the bank hold a wrong embedding.

| build | traffic | the member's cores | p50 and p99 in ms, for each run |
|---|---|---|---|
| The start | 50 a second | 0.5 | 918 and 1,247; 318 and 455 |
| | 5,000 a second | 3.5 | 94% were shed |
| | bulk, over 20,000 customers | 5.6 | 19,600 and 27,700 |
| 1. Wake-ups, and entries paced by their rows | 50 a second | 0.5 | 473 and 662 |
| | 500 a second | 3.5 | 10% were shed |
| | bulk, over 20,000 customers | 6.3 | 24,400 and 34,900 |
| 2. Single rows read and stored together | 50 a second | 0.5 | 471 and 622 |
| | 5,000 a second | 1.2 to 1.5 | 346 and 951, with 1% shed; 397 and 1,633; 364 and 540 |
| | bulk, over 20,000 customers | 2.8 | 11,500 and 18,800 |
| | bulk, over 200,000 | 1.9 to 2.2 | 4,000 and 6,900; 9,800 and 12,400 |
| 3. Asking just before an entry is due, and cheaper replies | 50 a second | 0.5 | 300 and 442; 331 and 471 |
| | 5,000 a second | 1.1 to 1.2 | 291 and 841; 326 and 1,234 |
| | bulk, over 200,000 | 1.6 | 398 and 772; 655 and 1,427 |

1. A ping that names a peer's batch starts a look, and one that reports a row as served wakes `/v1/served`. A store wakes nobody, so a busy log is still listed every 20 ms.
   Entries came twice a second, after a burst of 60, which hid that pace in the start's second run. They now come 5 to 20 times, by their rows. The cost is 2.5 times as many for a gateway to read as it starts after a day's trickle.
2. A submission cost about 7 ms, in 400 Arrow arrays that were built, checked, written and read back. Now all waiting rows with one header are read as one file, and share one block of cells in the batch: 0.25 ms each.
   A group is read apart if any row could show how another's dates or numbers are meant. A test that compares every pair of awkward lines with each alone found one more such case, a row of totals after a name.
   A parser of our own for single rows would have been faster still, and a second copy of every rule for reading cells. Single rows in Parquet are not grouped.
3. A reply used to wait out the pace, so a row waited for two entries. That accounts for the gain at 50 a second. The gain in bulk is from two changes that were not timed apart: packs are decompressed side by side, and a customer's history skips rows beyond the cursor before it looks them up.
   Those look-ups were a quarter of the profile, and grew with the backlog.

## What is left

A customer's whole history is still built for each of their rows, so a few customers who change all the time cost more than they need. Embedders parse on threads of low priority, which lengthens the tail on a busy machine.
