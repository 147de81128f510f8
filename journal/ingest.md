# Ingest: from a file in any order to a byte a cell in roster order

[Ingest in stretches](ingest-in-stretches.md) has since replaced how the threads share the work, and the sort.

A member has up to 40M rows of 400 columns, in its own order, and a trainer has 8 GB. Training wants them in
roster order, the same bits every time.

## Choices
Options without a figure were rejected by arithmetic, not built.

- **Threads share out columns, not row groups.** A thread per row group holds a page of every column (up to
  800 MB a thread), and gives no parallelism on a file of one row group. One reader per column costs the same
  memory at any thread count, and sees rows in file order, so the error reported is always the same one.
- **Sort on disk.** Writing rows straight into a 16 GB map dirties a random page for each. Instead rows are dealt into
  128 nameless scratch files by their customers' keys, which is every roster's order. Each file goes as its shards are emitted.
  A retry must first drop the shards of the attempt before it. At 40 million
  customers, a trainer whose store had briefly been full could not fit both on its disk, and its next attempt failed too.
- **Fit on the 32,768 customers whose IDs hash lowest.** The first rows of a sorted export would be biased, and a
  reservoir depends on row order. The price is a pass over the IDs, and one that decodes only those rows. A test gets equal bytes from
  Parquet and CSV, shuffled, with other row groups and threads.
- **A number's byte is its normal score**, in steps of 1/32, with 0 for missing. A bin number would need 400 kB of
  look-up tables and a gather for each cell; this needs a conversion and a multiplication.
- **Few extra inputs.** A mark for every column with nulls would double the first layer as soon as a member lacked
  1% of the roster. So one input marks an absent customer, columns that are null together share a mark, and marks
  are capped at an eighth of the columns (at least 32). Categories get at most 24 inputs and "other". The synthetic
  bank's 399 columns still become 551 inputs, mostly because 20 of them are categories.
- **The roster is searched by hash**, as [Customer IDs](customer-ids.md) explains. The figures below date from when IDs were
  integers, and it was a static B-tree.

## Figures
`cargo run --release -p data --example throughput -- FOLDER 1000000 1066 3`, and `... 40000000 12 3`. Single runs on
a busy shared Xeon, files in the page cache. Peak is the whole process's resident memory, which on the wide files
includes up to 420 MB of shards that the example keeps.

| file | threads | fit, rows/s | ingest, rows/s | peak |
|---|---|---|---|---|
| Parquet, 1M × 399 | 1 | 320,000 | 151,000 | 590 MB |
| the same | 8 | 1,460,000 | 561,000 | 720 MB |
| the same from pyarrow, one row group | 8 | 1,330,000 | 537,000 | 760 MB |
| CSV, 400,000 × 399 | 8 | 87,000 | 131,000 | 300 MB |
| Parquet, 40M × 4 | 8 | 6,800,000 | 4,000,000 | 520 MB |

Reading 40M labels took 2.3 s and peaked at 1.06 GB. 40M × 400 has **not** been run: these rates suggest two minutes
on 8 threads if the disk keeps up. CSV is split by one thread, and would take about a quarter of an hour.

A roster look-up takes about 0.1 µs at 1M customers and 0.76 µs at 40M. Decoding 399 columns takes 200 ns for a
random row of a 400 MB table and 140 ns from cache, which **misses** the aim of 100 ns. It is built for plain SSE2.

## Wrong guesses
- Bisecting eight numbers side by side, to overlap their loads, took half of all ingest time. A plain fixed
  eight-step bisection lets the processor do the overlapping: 14.5 s became 8.4 s for 1M rows on one thread.
- Prefetching four rows ahead was not enough: 42% of decoding stalled on the prefetch itself, probably on page
  walks. Prefetching 16 rows' first lines together, and writing flags as integers so that they need no branch, took
  490-650 ns to 250-330 ns in runs side by side.

## Damage
The csv crate lets an unclosed quote swallow the rest of the file in silence, so we append a line of our own and
check that it arrives. 178,000 randomly damaged Parquet files (seven mixes of codec and encoding) gave no hang or
abort. The parquet crate panicked on 9; those are caught and become errors, though the panic hook still prints.

Not caught: damage to a page with no checksum can read as other data, and one stray word in a CSV column of numbers
makes it a column of categories (on `refresh` it is an error). Among IDs outside the roster, only the first 8M are
checked for duplicates.

The example `throughput` has since been deleted. Commit `74d337d` has it.
