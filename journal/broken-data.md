# Broken data

**The problem.** A member's file that was cut from 5,960 rows to 50 passed `refresh`, and the served AUC fell from .887 to .799. One `n/a` in a CSV file turned a column
of numbers into a category with no inputs, and `doctor` said that all was well. The gates would have caught the first, but they are off by default, and they cannot say whose data is at fault.

**What is compared.** Each member counts its binned table after ingest, and files the counts beside the version. We could have compared the two files, but the old file is gone by then, or
the two tables, but the old one takes as long to load as the new. The rules are in [the documents](../docs/nightly.md#broken-data). A third and a tenth are judgements, and were not fitted to anything.

A count has fallen only if it is lower both as a number and as a share. By the share alone, a bank that added many customers would halt every member that had not yet heard of them.
By the number alone, an accepted cut in the roster would halt all the others too.

**How a change is accepted.**

| option | verdict |
|---|---|
| A setting in the member's configuration or in the charter | It needs a restart or five signatures, and stays on until somebody remembers it. |
| A marker file beside the data | The member can do it alone, but an export job would soon write it every night. |
| A flag on `train` and `refresh` that names the member | Chosen. It lives in one run's order, so it cannot stay on. The bank could abuse it, but only to train on worse data. |

**A column that becomes constant only warns.** It is what a failed join looks like when nulls are filled with 0, but also what a withdrawn product looks like, and it is neither a loss of coverage nor a change of type.

**Words for "missing".** `none` and `unknown` count as missing only among numbers. In a column of categories, "insurance: none" is not the same as an empty cell.

**Copies of the label.** A correlation would miss a category such as "written off", or a date that only defaulters have. So the customers are sorted by the column, and we count how often
neighbours' labels differ, which is the Wald-Wolfowitz runs test. Only the bank has the labels. For the other members it can see only that their embeddings predict too well, so that warning names no column.

**A full disk.** `doctor` used to write 16 bytes through whichever S3 server answered, and retried. With one of three SeaweedFS servers limited to files of 256 kB, that passed.
It now writes eight objects of 1 MiB through each server, without retries.
