# A decision's record, its ID and its Parquet

**Problem.** A whole gateway has about 2 µs for each applicant, and turning a MessagePack record into Parquet took 1.5 to 1.9 of them.
The record also allocated, for the loan's terms. We aimed for 0.4 µs, with the same columns. **We missed that by three times.**

## The ID

| option | why not, or why |
|---|---|
| A random ID in the record | It adds 16 bytes that do not compress to a decision's 45, and needs an index. |
| **The record's place: day, stream and number** | Chosen. It is stored nowhere, names one record by construction, leads to one file, and old records have one too. |

It is known only after the sync, so it has a fixed length. A client can count a gateway's decisions from it.

## What we changed

- The record is a compact binary one, written with no allocation. Its first byte is one that MessagePack never uses, so a segment from before an upgrade needs no flag.
- `pages.rs` writes Parquet's pages from the records, with no Arrow arrays between, and at zstd's level 1 instead of 3. The library still writes the headers and the footer. pyarrow and DuckDB read the files, and pyarrow finds 4.0.0's 23 columns unchanged.

These are from `bench/decisions.py`, with 19-digit customers and an `application_id` on every request. The machine's 32 cores had a load of 130 to 350, and only 4.0.0 was a release build.
There is one run of each, not in turns, and we did not time the changes apart. The new figures include [the index](look-ups-in-the-log.md).

| | ns of the converter's thread | bytes in the store |
|---|---|---|
| 4.0.0 | 1,534 | 42.9 |
| now, 2 million decisions | 1,224 | 45.4, and 5.4 in indexes |
| now, 100 million | 1,232 | 45.5, and 6.0 |

A profile gives zstd 58%, filling the columns 20%, decoding the records 9%, the index 5% and the digests 3%. So the limit is compression. We tried it alone, on one file's six varied columns:

| zstd | ns a decision | bytes |
|---|---|---|
| level 3 | 508 | 35.9 |
| **level 1** | 338 | 36.7 |
| level 1, with only long matches and a tiny table | 268 | 42.4 |
| level −1 | 301 | 48.8 |
| level −20 | 135 | 71.8 |

We had guessed that floats and contributions hardly compress. But a risk is a widened 32-bit float, and halves, and contributions go from 39 bytes to 16.
A log is kept for years, so we would not double it to save 0.2 µs. Storing floats by bytes may be quicker, but not every reader of Parquet knows that encoding.

## Each decision once

A store cannot swap many objects for one in a single step, so while files are joined a direct reader meets a decision twice or not at all. Twice is the safer.
That lasted ten minutes, for the sake of backups. Those now hold deletions back themselves, so it lasts five seconds, and as long as the deletes take.
