# Broken data

**The problem.** A member's file that was cut from 5,960 rows to 50 passed `refresh`, and the served AUC fell from .887 to .799. One `n/a` in a CSV file turned a column
of numbers into a category with no inputs, and `doctor` said that all was well. The gates would have caught the first, but they are off by default, and they cannot say whose data is at fault.

**What is compared.** Each member counts its binned cells during ingest, and files the counts when it signs. We could have compared the two files, but the old file is gone by then, or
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

## The roster must not steer the checks

At first, bins and counts covered the roster's customers. A bank that fitted the bins on a roster of two, and then asked about a small roster with a victim on it, read cells to within a cent or two
from the warning that a column "now has one value". Leaving counts out of the warnings had not been enough, because any bit that depends on a chosen roster can be asked for again.

| option | verdict |
|---|---|
| Refuse small rosters | The bank can pad one with invented customers, or with real ones whose values it knows. |
| Keep the warnings in the member's log | A halt is still a bit, and the operator could no longer say what to mend. |
| Fit and count over the whole file, and compare with the last file that the member signed for | Chosen. The reply is then the same for any roster. |

That cost three things. A file whose IDs change their form keeps its counts, so the bank now checks each member's coverage, from a count of bits that it gets anyway. A member's error about a duplicate
gives two row numbers and no ID, since it used to quote only IDs on the roster. And every member but the bank has an input for an absent customer, even if it lacked nobody in training.

**Digests were replies too.** A checkpoint's digest stayed the same when the bank swapped two customers with equal rows. A fixed salt would not mend that, and nor would hashing in the list of customers,
since the bank can swap their gradients instead. So the salt is a keyed hash of both, step by step. Looking for siblings, we found that a table's digest had no secret in it:
with a roster of one, the bank could have tried every possible row against it. `edge/prying.rs` has a test for each.
