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
- **Remembering a snapshot** goes by a digest of its bytes, and a new file makes only those with the same dates be read again. It first went by the file's stamp alone. That checked and joined a history again whenever it was exported anew, and would miss a rewrite where the time of change is made up, as FUSE may do.
  To hash every file in every run would be the reading that a refresh is to be spared. So a stamp stands for its digest, as in Git's index, but only on file systems that keep a true time of change. Git compares clocks to catch a second write within one tick. We wait out the tick before hashing, which needs no clock. A write through a shared mapping [needs more](bugs/8-O16-a-mapped-edit-passed-for-unchanged.md).
- **`to` has two meanings in the wild**: the next row's `from`, or the row's own last day or second. Read the wrong way, monthly periods leave a gap on just the day that the join asks about, and no loan finds a row. To allow a day of slack everywhere gives a leaver one row too many, and two rows to a customer who changed within the day. So the way in which most of a table's periods meet decides.
- **Periods weigh customers by how often they change.** With half of the customers dormant, today's table seemed to have lost two fifths of a column's values beside its history, and the first run halted. That is a warning for periods.

## Broken months

One month in cents is a 37th of a history, which no test of the whole table notices.

| option | verdict |
|---|---|
| Count every row by its snapshot. | Not built. Periods have no snapshots, and daily ones would need thousands of profiles. |
| **Follow 2,048 customers, and make each month's profile from the rows that held at its end.** | Chosen. It serves both kinds, and the nightly tests apply unchanged. |

A night cannot know that December always looks like this, and a history can. So a finding halts only if its column has none a year away, and few others. Dates count as volatile: while they did not, one that moved hid a shuffle in the same month.

`bench/broken_data.py --snapshots --years 60` trains on the generated years of the nightly guards, with 400 to 20,000 customers, and no rule was changed after it ran. **None of the 60 honest years halted**, nor did the tutorial's.

| one month has | halted |
|---|---|
| a column all zero, a quarter zero, a fifth empty, capped, or 15% as -999 | 36 of 36 |
| all or 45% in cents, or all by the year | 21 of 21 |
| a fifth in thousands, 30% by the year, or 30% with the wrong sign | 21 of 31 |
| all IDs shuffled | 8 of 8 |
| 70% shuffled, or shifted by a row | 10 of 20 |
| 5% in cents, 20% shuffled, or one column out of order | 0 of 38 |
| 15% to 50% of its rows gone, which only warns | 0 of 26 |

The nightly guards find a small shuffle by searching the whole file, and a few wrong units by the range of the bins. Neither works here, since the bins are fitted to the broken month too.

Those years were too kind. Of 50 other kinds of honest history, 24 halted in at least one of three draws: any season that the history has only once, which can be so with 23 months; a sum in its first months; a column that has zeros before it begins; a gap of years; and rows whose resemblance hovers at a test's limit.
Such findings now warn, and three kinds still halt. In two a column loses over a tenth of its values in some months, as would halt a night too. The third, in one draw, is a count of months that all customers nearly share. The Taiwan table's six months never drew a word.

The table above is from before that. The price, on 40 histories of each length with one month broken in one of its 20 ways:

| months | halted before | halt now | now warn instead |
|---|---|---|---|
| 12 | 28 | 8 | 20 |
| 36 | 28 | 26 | 2 |

An acceptance first lasted only while every run found the month again, which new bins or a new sample may not. It is now handed on from version to version.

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

Ten times the rows took 5.2 times as long, and 7.4 times the processor time. By processor time the ratios are 1.7 and 1.9, and 2.5 at 6 million, where DuckDB and the training leave more cores idle.

### Where the time went, and what a second pass gained

A profile of a release build at 600,000 customers had BLAKE3 of the IDs at 16% of all nodes' samples, writing and hashing their text at about 10%, clearing fresh pages at 8%, the roster's look-ups at 4%, and the piles' sort at 3%. Waking threads was about 18%, of which some is the profiler's own.

| change | gain |
|---|---|
| Remember how each customer's key begins, in 32 bytes for each loan; three bits in the sieve; no text for integer IDs. The same commit added the files' digests and the monthly guards. | 9% of the processor time at 6 million, below. BLAKE3 of short inputs fell to 5% of a trainer's samples. The parts were not timed apart. |
| Hash IDs 32 at a time, and sort only the records that may repeat. | Trainers' time went from 54.1, 54.3, 51.0, 51.8 s to 52.4, 48.6, 50.4, 45.8 s, on a busy machine at 600,000. |
| Give each stretch one thread, so that none wakes another. | None: 58.4, 50.6, 50.7, 47.2 s, and 54.6, 53.2, 48.6, 49.5 s with the check too. Dropped. |

The model's digest stayed the same throughout. These are release builds in turns on a quiet machine with 32 cores, before the first change and after it:

| customers, loans | | DuckDB and a training, s | the dated training, s | ratio | by processor time | a trainer's peak, dated and not, GB |
|---|---|---|---|---|---|---|
| 600,000, 471,902 | before | 7.2, 6.3, 7.1 | 7.5, 7.4, 8.0 | 1.05, 1.16, 1.13 | 1.44, 1.69, 1.67 | 0.98, 0.68 |
| | after | 7.6, 6.3, 7.0 | 7.8, 7.2, 8.1 | 1.02, 1.13, 1.17 | 1.49, 1.61, 1.62 | 0.97, 0.66 |
| 6 million, 4,723,792 | before | 19.9, 19.7, 20.7 | 35.7, 33.8, 37.4 | 1.80, 1.72, 1.81 | 2.58, 2.50, 2.66 | 1.65, 1.58 |
| | after | 21.6, 19.5, 20.5 | 33.4, 33.3, 34.4 | 1.55, 1.71, 1.68 | 2.19, 2.33, 2.31 | 1.60, 1.60 |

Ten times the rows take 4.4 times as long, and 6.6 times the processor time. At 6 million a trainer needs no more memory than for the joined rows alone, which are under a fortieth as many.

**What stands in the way.** A dated row costs about 430 ns of processor time at both sizes, and 90 ns in DuckDB's join. DuckDB reads the IDs once, and may skip the third of the snapshots that no loan needs. We read every ID twice, since the calendar and the bins must be known before any row is joined, and bin and count every cell, so that the loans can steer nothing.
No function now has over 5% of a trainer's samples, but for the kernel's waking of threads and clearing of pages. We had guessed that BLAKE3 was most of the cost, and it was a third. By processor time the larger book is still over the limit, so on few cores it may take over twice as long.
