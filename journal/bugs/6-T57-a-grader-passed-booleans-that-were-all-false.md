# T57. A grader passed booleans that had all turned `false`

**Found by** a tester (a model) of the fixes.

**How it showed.** `grade apply` graded the table with no warning.

**Cause.** It watched the spread of measurements alone.

**Fix.** It counts every column's cells, and refuses a table in which a column of two values has lost one, if chance cannot explain that.

**Test.** `a_column_of_booleans_that_has_become_all_false_is_refused`, in `grade`. It was seen to fail without the fix.

**Cost.** A flag that has truly ended needs a new fit, or `--accept-data-change`. A grader from an earlier release has no such counts.

A tester (a model) of the fixes found that this also refused a new label in a column that the grader does not use. Such columns are now left out.
