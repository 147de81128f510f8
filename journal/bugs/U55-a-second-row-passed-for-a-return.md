# U55. A second row for a returning customer passed for a return that an older table contains

An independent tester read this from the code, and a developer showed it on the log.

**How it showed.** The bank sent two rows for an erased customer, which shared a group commit, and later rows replaced the second. After a sweep, the log said that a table from before the return already contained it,
so a run would have put the customer on its roster, with the members' rows from before the erasure.

**Cause.** Both entries were noted as the return. A return without its row is taken to be in every kept table, since a sweep keeps the row until then. But it does that only for the first.

**Fix.** Only the first row in a group is noted as the return.

**Test.** `returns::only_the_first_of_two_rows_in_one_group_is_the_return`, in `updates`.

**Cost.** None.

**Heirs.** `a_replaced_row_in_the_batch_of_a_return_passes_for_no_return_that_an_older_table_contains` is this history.
