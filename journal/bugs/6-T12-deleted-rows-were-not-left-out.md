# T12. Deleted rows were not left out

**Found by** a tester (a model) of members' files.

**How it showed.** A deleted row beside a live one of the same customer refused the table. With two thirds of the rows deleted, a category with 1.2% of the live ones was lost.

**Cause.** Deleted rows were only blanked, and so reached the sample and the checks for duplicates.

**Fix.** Every reader of a table passes over them. An update still refuses a customer twice, since nothing says which row came last.

**Test.** `meanings::deleted_rows_are_left_out_of_a_table`, in `data`, was seen to fail without the fix.

**Cost.** A grader cannot tell a table from an update, so it writes both of such a customer's rows, and its output is refused for a duplicate.
