# A stale export with a renamed column passed as containing an update (T19)

**Found by** a tester (a model) of suspected losses.

**How it showed.** An export from before an update had renamed the one column in which the row differed. The training took it to contain the update, and served the replaced row.

**Cause.** Only the columns that both had were compared.

**Fix.** If the table and an update each have a column that the other lacks, the update counts as differing, and the run asks for the position. A column that is only added, or only dropped, is still passed over.

**Test.** `a_column_that_may_have_been_renamed_proves_no_update_but_a_deletion`.

**Cost.** A table that renames a column, or adds one while dropping another, must state its position.

**A regression.** A tester (a model) of the fixes to updates found that a table which only added a column halted the night, if the updates had Debezium's `__op`. That counted as a column which the table lacked, and so as the added one's former name. Debezium's usual fields are now left out of that count. They go by a list of names, since a feature too may begin with `__`, and the served model need not have the columns that an old update was read by. Any other column that only the feed has still makes such a table state its position. The test is `a_feeds_own_fields_are_no_renamed_columns`.
