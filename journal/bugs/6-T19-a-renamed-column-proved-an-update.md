# A stale export with a renamed column passed as containing an update (T19)

**Found by** a tester (a model) of suspected losses.

**How it showed.** An export from before an update had renamed the one column in which the row differed. The training took it to contain the update, and served the replaced row.

**Cause.** Only the columns that both had were compared.

**Fix.** If the table and an update each have a column that the other lacks, the update counts as differing, and the run asks for the position. A column that is only added, or only dropped, is still passed over.

**Test.** `a_column_that_may_have_been_renamed_proves_no_update_but_a_deletion`.

**Cost.** A table that renames a column, or adds one while dropping another, must state its position.
