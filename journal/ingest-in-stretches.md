# Ingest in stretches

## The problem

Ingest took several times as long as pyarrow needs to decode the same file, kept 40 bytes in memory for every customer, and was one loop that no second machine could share.
The aim is 3 times pyarrow, with every check kept, and the same bins, shards, profile and warnings.

`bench/ingest.py` times the calls that a trainer makes, from opening the file to loading the stored shards, and fails if two builds make different digests. It leaves out the bank's making of the roster, and the rows of strangers.
All figures are for 8 threads on a shared machine of 32 cores, at a load of 90 to 145. So they are seconds of processor time unless they say otherwise, and the same build moves by a fifth from run to run.

## What each change gained

These are single runs, each beside the build before it.

| change | table | before | after |
|---|---|---|---|
| Stretches, slabs and sorted runs, with larger reads and an 8 by 8 transposition. These were not timed apart. | 1M × 400 | 15.3 | 12.2 |
| | 0.5M × 200, in row groups of 4,096 | 7.7 | 4.7 |
| | 8M × 10 | 8.7 | 6.7 |
| Binning a page's dictionary, and picking the sample by its indices | 1M × 400 | 10.8 | 7.0 |
| | 1M × 100, mostly text | 4.7 | 2.6 |
| CSV split on every thread, with quotes followed only in rows that span lines | 0.5M × 40, mostly text | 6.1 (5.4 by the clock) | 4.1 (2.2) |
| Short decimals parsed directly, and `memchr` for line breaks | CSV, 0.26M × 200 | 11.7 | 9.7 |
| The search for moved rows, when a twentieth of each row has changed | 1M × 400 | 51 | 0.34 |
| The same, when every cell has | 1M × 400 | 52 | 5.1 |

**The largest cost was in no benchmark.** The search for rows that have passed to other customers runs only once rows have changed, so first nights and unchanged tables never showed it. It took over three times as long as all the rest.
It still gives the same verdict. A row is given up once it is further away than the owner's own, 64 sought rows are compared at once, and today's rows, which can only speak against a finding, are sought only if there is one.

## The result

The best and the worst of three alternating runs, at a load of about 430, where the clock says little. All digests agreed.

| table | pyarrow | before | after | times pyarrow |
|---|---|---|---|---|
| 1M × 400 | 3.1 to 3.7 | 13.8 to 16.3 | 7.6 to 7.7 | 2.5 |
| 1M × 200, one row group | 1.4 to 1.6 | 6.6 to 7.3 | 3.5 to 3.7 | 2.4 |
| 0.5M × 200, small row groups | 1.4 to 2.1 | 5.7 to 6.8 | 3.6 to 4.0 | 2.6 |
| 1M × 100, text and string IDs | 2.2 to 2.3 | 6.7 to 7.1 | 3.7 to 3.9 | 1.7 |
| 8M × 10 | 0.8 to 1.0 | 8.0 to 8.2 | 5.8 to 6.6 | **7.4** |
| 4M × 10, string IDs | 0.5 to 0.6 | 4.1 to 4.2 | 3.3 to 3.6 | **6.5** |
| CSV, 0.26M × 200 | 3.3 to 3.7 | 13.5 to 14.3 | 9.2 to 9.4 | 2.8 |
| CSV, 0.5M × 40, text | 1.0 to 1.3 | 6.2 to 7.1 | 3.6 to 4.6 | **3.5** |
| CSV, 2M × 10 | 1.3 to 1.4 | 8.2 to 8.4 | 5.1 to 5.6 | **3.9** |

The search for moved rows comes on top. From SeaweedFS on loopback, these are single runs by the clock, at a load of 100:

| table | one download | before | after |
|---|---|---|---|
| one row group | 0.23 | 5.8 | 2.6 |
| small row groups | 0.20 | 31.1 | 1.7 |
| CSV, 2M × 10 | 0.08 | 8.0 | 2.9 |

With the allocator giving memory back at once, the peak went from 946 to 603 MB for 8M × 10, but from 814 to 1,139 MB for 1M × 400, of which two stretches are binned at a time. No larger table has been run.

## The design

A **stretch** is some whole row groups, of at least 100,000 rows, and may span small files. Binning one gives sorted **runs** on the disk, counts and tallies, and changes nothing else. Runs are cut into 4,096 parts by key, each with its checksum.
Finding duplicates, seeking moved rows, listing strangers and making a shard each read one range of parts from every run. Only the runs' tables of contents stay in memory, at about half a byte a row.

Stretches are not quite independent, since an early `31/01/2026` says how a later `01/02/2026` is read. A task begins from what is known. If it fails, or learns something that contradicts its predecessors, it runs again in its turn. Chunks of CSV are treated likewise.
A CSV table is still one stretch, as its rows have no numbers until it has been read.

The parquet crate keeps its decoder of indices private, so `source/hybrid.rs` is ours. It reads only the common types and encodings. On anything else the crate's reader takes over from the same row, so that decides what is corrupt.

The report's model of the bank alone used to hash the bank's file, fit bins to it and pick its rows, all over again. It now takes them from the shards that the bank's trainer has stored, and bins only the application fields. Its gain was not timed.

## What failed

- **A lenient decoder.** It first took a packed run that was cut short, as some writers leave out the padding. The test that flips a bit and compares both readers found a file that we read and the crate refused. With that removed, a flip in each byte of the first half of its file, past the IDs, showed no difference.
- **`abs_diff`.** The compiler widens it to 32 bits. Two saturating subtractions took the search from 26 s to 5.1 s.
- **Packing seven columns into a word, in tiles of 32 rows.** The guess was that the codes' tables missed the nearest cache. Storing went from 1.67 s to 1.79 s, so it was undone.

## What cannot go

A `train` reads the file twice, because its bins are fitted to the customers whose keys are lowest, who are on nearly every page. Other nights keep their bins, and bin it once. The file's digest is one more pass, which matters only in S3.

A narrow table can hardly meet the aim. Hashing each ID for the fit and again for the sort takes about 200 ns a row, where pyarrow decodes ten columns in 90. That is under a third of our time there, though, and the rest could still shrink.
