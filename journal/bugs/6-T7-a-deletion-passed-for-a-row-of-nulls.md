# The bank's deletion of a customer with no values was undone by the next night (T7)

**Found by** a tester (a model) of members' files.

**How it showed.** The bank deleted 100 customers whose cells were all null. An export from before that was taken to contain the deletions, and all were scored again.

**Cause.** The comparison hashed a deletion as a row of nulls, and asked whether it was a deletion only if the table lacked the row.

**Fix.** At the label holder, whether the table has a live row must agree with the update, in both directions. A deletion is also compared with every column of the table, and not only those that came with it.

**Test.** `a_row_of_nulls_at_the_label_holder_is_not_a_deletion_nor_the_reverse`.

**Cost.** None.
