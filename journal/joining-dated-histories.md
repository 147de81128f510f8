# Joining dated histories at the members

**The problem.** A history was one row for each customer, from one day. Loans begin on many days, so most were learned from rows that already showed how they had gone.
Each member had to join its own past rows to the bank's loans, with no script, and with nothing in its replies that the bank's choice of loans could steer.

## How the bank names a row

| option | verdict |
|---|---|
| Mix the month into the customer's key | Not built. A period serves many months, so a member would have to try a key for each. |
| A roster with a row for each loan, and two bytes of month beside it | Chosen. The join ends in an ordinary table, so training, workers, `Embed` and recovery are unchanged. |

## Two readings, of which only the second knows the loans

The first reads IDs and dates. It refuses clashes, finds the snapshots' days, and draws the sample for the bins. The second bins and counts every row, and sorts only those that a loan wants.
So errors, doubts and the profile come from every row. The search for rows under other customers' IDs needs all of them sorted, and so is left out for a dated history: on the joined rows, the bank could aim it.

- **Clashes.** The ingest's own sort would take 37 bytes a row, and each of its ranges reads from every run, which grows as the square. The check deals 8-byte hashes into 1,024 piles instead, and reads again only to confirm and name a clash.
- **Remembering a snapshot** goes by a digest of each file's name, length, times and inode or ETag. A digest of its bytes would take the reading that it was to spare. A new file makes only those with the same dates be read again.
- **`to` has two meanings in the wild**: the next row's `from`, or the row's own last day or second. Read the wrong way, monthly periods leave a gap on just the day that the join asks about, and no loan finds a row. To allow a day of slack everywhere gives a leaver one row too many, and two rows to a customer who changed within the day. So the way in which most of a table's periods meet decides.
- **Periods weigh customers by how often they change.** With half of the customers dormant, today's table seemed to have lost two fifths of a column's values beside its history, and the first run halted. That is a warning for periods.

## What a refresh keeps

The joined shards lie with the version, and only the newest version keeps them. They are the history's table, which a run always had, and no store of past rows: nothing is ever looked up in them.
They are used again only for the same files, loans and bins. Picking rows from them for another roster would spare the reading after an erasure too, but fingerprints are salted for each roster, so it would need each row's full key kept beside it.

## Speed

`synth --customers 600000 --features 20 --months 36`: five members, about 95 million dated rows and 472,294 loans. Four features each make the IDs most of the cost, which is the hard case.
These are optimised builds without LTO, on 8 shared cores at a load of about 90. DuckDB's join took 1.9 s, and 8 s of processor time.

| | the ingest, s | the whole training, s | the trainers' processor time, s |
|---|---|---|---|
| a training on DuckDB's result | 2.5, 1.7 | 11.5, 10.7 | 27, 26 |
| BLAKE3 of every ID in each of three readings | 32 | not comparable, as less was inlined | |
| a cheap hash for the sample and the check, keys only for snapshots that serve a loan, `itoa` | 16.6, 10.0 | 27.7, 24.0 | 82, 75 |
| the sample drawn in the check, one period for a whole batch, a sieve of each month's borrowers | 8.5, 13.1 | 18.5, 23.1 | 65, 65 |

The changes within one line were not timed apart. By the profiles, the roster's look-ups went from 9% of the time to 6% with the sieve, and reading the dates from 8% to under 2%.
What is left is mostly BLAKE3 of the IDs, since the roster knows customers by nothing else, and first touches of fresh memory.

`bench/dated.py` on a quiet machine with 32 cores, from a release build without LTO. Both joins found as many rows at each member.

| customers, loans | DuckDB, and a training on its result | the dated training | ratio | a refresh | a trainer's peak memory, dated and not |
|---|---|---|---|---|---|
| 600,000, 472,294 | 1.0 + 6.0 s, 1.0 + 5.2 s | 8.3 s, 7.9 s | 1.18, 1.26 | 2.9 s, 2.8 s | 1.05 GB, 0.69 GB |
| 6 million, 4,726,836 (one run) | 5.4 + 18.6 s | 42.2 s | 1.77 | 17.5 s | 1.53 GB, 1.27 GB |

Ten times the rows took 5.2 times as long, and 7.4 times the processor time. By processor time the ratios are 1.7 and 1.9, and 2.5 at 6 million, where DuckDB and the training leave more cores idle. So on few cores the larger book may well take over twice as long.
