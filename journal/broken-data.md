# Broken data

**The problem.** A member's file that was cut from 5,960 rows to 50 passed `refresh`, and the served AUC fell from .887 to .799. One `n/a` in a CSV file turned a column
of numbers into a category with no inputs, and `doctor` said that all was well. The gates would have caught the first, but they are off by default, and they cannot say whose data is at fault.

**What is compared.** Each member counts its binned cells during ingest, and files the counts when it signs. We could have compared the two files, but the old file is gone by then, or
the two tables, but the old one takes as long to load as the new. The rules are in [the documents](../docs/broken-data.md). A third and a tenth are judgements, and were not fitted to anything.

A count has fallen only if it is lower both as a number and as a share. By the share alone, a bank that added many customers would halt every member that had not yet heard of them.
By the number alone, an accepted cut in the roster would halt all the others too.

**How a change is accepted.**

| option | verdict |
|---|---|
| A setting in the member's configuration or in the charter | It needs a restart or five signatures, and stays on until somebody remembers it. |
| A marker file beside the data | The member can do it alone, but an export job would soon write it every night. |
| A flag on `train` and `refresh` that names the member | Chosen. It lives in one run's order, so it cannot stay on. The bank could abuse it, but only to train on worse data. |

**A column that becomes constant only warns**, unless most of its values had to move for that. It is what a failed join looks like when nulls are filled with 0, but also what a withdrawn product looks like.

**Words for "missing".** `none` and `unknown` count as missing only among numbers. In a column of categories, "insurance: none" is not the same as an empty cell.

**Copies of the label.** A correlation would miss a category such as "written off", or a date that only defaulters have. So the customers are sorted by the column, and we count how often
neighbours' labels differ, which is the Wald-Wolfowitz runs test. Only the bank has the labels. For the other members it can see only that their embeddings predict too well, so that warning names no column.

**A full disk.** `doctor` used to write 16 bytes through whichever S3 server answered, and retried. With one of three SeaweedFS servers limited to files of 256 kB, that passed.
It now writes eight objects of 1 MiB through each server, without retries.

## Shuffled IDs and new units

A file whose IDs were shuffled kept all its counts, and passed. Incomes in cents only warned, that the column "now has one value". Both move most customers' embeddings at once.

| what to compare | verdict |
|---|---|
| The sealed embeddings | The bank chooses the roster and trains the towers. It could make a tower that swings on one customer's cell, and read that cell from the halt. They also all move in every `train`. |
| Raw values of a sample | The best signal, but it puts raw cells in the member's store, which today holds only bins. |
| Binned cells of the 1,024 customers in the file whose keys are lowest | Chosen. They are what the towers read, and the bank has no hand in them. Old cells are carried into new bins through their edges, so one rule serves `train` too. |

The bank still chooses which of the member's own kept bins a run uses, and can hold the baseline back by not publishing. Either gives it a few more bits about a whole column, and none about a customer of its choosing.

A shuffle is measured by each column's correlation with the night before. A new unit is measured by the total variation between the two nights' distributions, in bands of half a standard deviation,
which honest churn leaves near zero however much each customer moves. On real clusters, with `synth` (20,000 customers, 100 features) and with the Taiwan table, five members each:

| the night | `synth` | Taiwan |
|---|---|---|
| 15 nights on which 5% of rows are replaced and every amount moves by about 2%, then 3 with 30% and 5% | no halt, no warning | the same |
| One member's IDs are shuffled: all, 60%, 40% | halts, halts, passes | the same |
| One of three columns is multiplied by 100, 0.01 or 12 | 9 of 9 halt | 9 of 9 halt |
| The same, by 2 | 1 halts, 2 warn | 3 warn |

Taiwan also has six real months of each customer's account. Taking a month for a night, five members held the arrears, the bill and the amount paid, alone or together: 25 comparisons.
The member that held only the amount paid was halted in four of its five months, and the others never warned. So a table of one or two columns now halts only below a correlation of a quarter, and those four are warnings.

Our first rule halted whenever three quarters of the columns had lost their correlation. The audit's world draws 40 of each member's 43 columns afresh every night, and would have halted on all of them.
So one steady column now turns the halt into a warning. A file that is sorted by region, and shifted by one row, gets past that rule, and is caught by [another](bugs/D26-rows-that-pass-to-other-customers.md). A member whose every column is fresh each night must still accept each run.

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

Release 7.0.0 replaced these rules with [four tests](four-tests-of-broken-data.md).
