# Tables as their owners keep them

**The problem.** We tried to join as a new member would, with ordinary exports. IDs under another name, a label in words, a folder of partitions, a semicolon CSV and an S3 prefix were all refused.
Each meant a conversion job that five organisations would have to write, and run every night. [A TOML file](../docs/tables.md) now describes the table instead.

**Where S3 lives.** The bound on a grader rests on the raw table being out of the bank's reach, so `grade`, and `data` below it, link no network code. `data` reads through a small trait, `Storage`, which lists
files and gives ranges of bytes. `cluster::tables` implements it on the stores' own S3 client, and the command line hands that to `grade`.

| reading S3 | verdict |
|---|---|
| Download the table first | The simplest, and not tried. It needs a disk as large as the export, and leaves raw data on a disk that is meant to be a cache. |
| Parquet's asynchronous reader | It holds a whole row group, whose size the writer chose. It would also be a second path beside the one for files. |
| Ranges under the existing readers | Chosen. Each column reads up to 1 MiB ahead, and a file of up to 32 MiB comes in one request. |

`grade apply` on 980,000 rows of 88 columns, with four threads on a busy machine, gave the same grades from each of these:

| the table | seconds | peak memory |
|---|---|---|
| one file of 139 MB | 2.0 | 189 MB |
| that file in SeaweedFS, on loopback | 4.0 | 244 MB |
| four partitions there | 8.0 | 272 MB |
| 2,000 local files, with a limit of 256 open ones | 7.6 | 94 MB |

**Holding a table still.** One file stays open, so a replacement is not seen. A folder can have more files than a process may open, so it is listed again after each pass, and any difference halts the run.
Reads from S3 also carry `If-Match`. The parsers take any failed read for a corrupt file, which would halt a run for an outage, so the cause is kept aside and the run waits.

**A partition's name is a cell.** Errors reach the bank, and "row 3 of `region=north/part-0.parquet`" would give it a value, or an ID if the table is split by customer. They say `region=*`, and the file's place in the folder.

**CSV stays with the `csv` crate.** Arrow's reader wants a schema first, and its errors quote cells. Under `decimal = ","` we read `1.234` as a thousand and more, and `1.5` as text, so that the wrong mark draws a warning and is not half understood.

**What we guessed wrong.** A table that names its own column of IDs, and also has a `customer_id`, was first refused as ambiguous. Our own file of outcomes is such a table, so that column is now ignored.
Trying exports from pandas, Polars and DuckDB, and files written as Excel writes them, showed that `$1,200.00` and `12%` silently became categories. They are now numbers. Dates such as `31.01.2026` still are not, and `doctor` warns of them.
