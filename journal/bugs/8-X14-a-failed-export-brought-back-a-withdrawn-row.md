# X14. A failed export brought back returned customers' withdrawn rows

**Found by** a tester (a model), in 7.0.0.

**Cause.** The check of an unchanged table left out the rows that an erasure had ended. But a table that states such a row speaks for its customer once they return.

**Fix.** [One rule](../one-rule-for-unchanged-tables.md). An ended row is compared too, from the store's copy. A table with no row for that customer passes, since it brings nothing back. So does the bank's, which speaks for an erased customer only once it contains their return.

**Test.** `an_unchanged_table_halts_if_it_has_a_row_that_was_replaced_or_withdrawn_before_an_erasure`.

**Cost.** If an ended row differs, the table's IDs are read once more.
