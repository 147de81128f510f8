# U26. A late repair undid a later update, once a table had taken that one's place

Found by an independent tester of the operator's tools.

**How it showed.** Payroll's store lost one row, and payroll then updated that customer again. Several nights later, when the sweep had dropped the newer row, `repair lost-updates` brought the older one back into the served version.

**Cause.** A repair leaves out the customers of whom the log has something newer ([U8](U8-repair-overwrites-newer-rows.md)), but its rows stand at the log's end, and so outranked every table.

**Fix.** A repair's entry records from which position on a table has its rows, or newer ones. A version with such a table passes over the entry for the customers on its roster, and so does `reasons`.
An older version still takes it, since a rollback has no other way to get the lost rows.

**What is left.** For a customer whom the bank adds under a version, a repair's row outranks a newer row in that version's table, until a later table or update replaces it. An independent tester has shown that, and that a `refresh` on the same table does not help. The ingest keeps the table's rows only for the roster and for
the customers that the log names, and a lost update names nobody. A test in `updates/src/tests/known_issues.rs` shows it, and is expected to fail.

**Test.** `intake::journals::a_late_repair_does_not_outrank_a_table_that_was_exported_after_the_loss`.

**Cost.** An entry has one more field.

The test at first ordered its refresh before the restarted embedder had marked the loss, and in one run of five the refresh rightly halted. It now waits for the mark.
