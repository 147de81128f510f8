# U49. After a repair by table, added customers were certified on a member's nulls

Found by an independent tester of the operator's tools.

**How it showed.** The bank added 200 customers, and payroll sent their rows. Payroll's machine was lost, and it repaired with no files and exported a table that had all 200.
The next version scored them all on payroll's nulls, with nobody missing, and certified 68 of those answers.

**Cause.** As in [U26](U26-a-late-repair-outranked-a-newer-table.md), the ingest keeps the table's rows only for the roster and for the customers that the log names. The log had lost those names, and an embedder answers with nulls for a customer of whom it has no row.

**Fix.** If a loss has been left to the table, and the table has an added customer of whom the log has nothing, the member counts as missing for them. That ends when it hands in their row, or when the bank's table has them.
`export new-customers` lists them, and the repair says so.

Keeping every row of such a table would have given full answers. But a member cannot tell those customers from the erased ones who are still in its file, whose rows it would then keep for good.

**Test.** `intake::journals::an_added_customer_whose_row_was_left_to_the_table_is_not_scored_on_nulls`.

**Cost.** Nobody knows whose updates were lost, so from such a repair on, the member is missing for every added customer who is in its table and for whom it has sent no row. It used to give nulls for those.
If its table has over a million customers who are not on the roster, that holds for every added customer for whom it has sent no row.

**Attacked.** An independent tester found the same fault for returned customers, which is U59.
