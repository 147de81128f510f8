# U26. A late repair undid a later update, once a table had taken that one's place

Found by an independent tester of the operator's tools.

**How it showed.** Payroll's store lost one row, and payroll then updated that customer again. Several nights later, when the sweep had dropped the newer row, `repair lost-updates` brought the older one back into the served version.

**Cause.** A repair leaves out the customers of whom the log has something newer ([U8](U8-repair-overwrites-newer-rows.md)), but its rows stand at the log's end, and so outranked every table.

**Fix.** A repair's entry records from which position on a table has its rows, or newer ones. A version with such a table passes over the entry for the customers on its roster, and so does `reasons`.
An older version still takes it, since a rollback has no other way to get the lost rows.

**A second fix.** An independent tester showed that the repair's row still outranked the table's for a customer whom the bank adds, even after a `refresh`. The ingest keeps the table's rows only for the roster and for
the customers that the log names, and a lost update names nobody. It now counts the customers of a repair that the table outranks, so they get the table's row. If the table was read before the repair, that row was not kept.
The member then counts as missing for that customer until the next version, unless a short list of the table's customers who are off the roster shows that it lacks them. The same holds for the rows of a late journal.

Keeping every row of the table would have spared that wait, but would also have kept the rows of erased customers for as long as the member's file has them.

**Test.** `intake::journals::a_late_repair_does_not_outrank_a_table_that_was_exported_after_the_loss`. For the second fix, `a_late_repair_does_not_outrank_the_table_for_a_customer_whom_the_bank_adds` beside it,
and `positions::a_table_contains_the_customers_of_a_repair_that_stands_beyond_it` in `updates`.

**Cost.** An entry has one more field. Those customers' answers are `degraded` until the next version. A member's ingest looks each of its customers up in the roster once more, and keeps 32 bits of the key of each who is not on it.
The rows for new customers have a new format, and the earlier ones are still read ([U66](U66-an-upgrade-could-not-read-the-rows-for-new-customers.md)).

The test at first ordered its refresh before the restarted embedder had marked the loss, and in one run of five the refresh rightly halted. It now waits for the mark.

**Attacked.** An independent tester found that its new format had caused U66, which is fixed.
