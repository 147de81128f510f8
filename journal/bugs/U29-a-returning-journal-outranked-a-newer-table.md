# U29. A journal that returned after a repair put its old row over the served table's newer one

Found by an independent tester who attacked the fix of [U39](U39-clocks-ordered-a-journals-entries.md).

**How it showed.** Payroll's store lost a row while the only journal was away, and the operator handed it in again. The next table had a newer row, and was served. When the journal came back, its row replaced the table's.

**Cause.** An entry that is appended again stands at the log's end, beyond every table. Its rows were left out only once *every* kept table had passed the loss.

**Fix.** Like a repair's entry ([U26](U26-a-late-repair-outranked-a-newer-table.md)), it records from which position on a table has its rows or newer ones. That is the first position with newer rows, or with a repair's copy of it.
Positions with no rows do not count, since a table can get past those without being exported again.

**What is left.** If the log has no rows between the loss and a table's position, the journal's row still outranks that table. A table that was exported before the loss can have the same position, and needs the row. A test in `updates/src/tests/known_issues.rs` shows it, and is expected to fail.

**Test.** `a_row_that_a_journal_appends_again_does_not_outrank_a_table_that_has_later_rows`, in `updates`.

**Cost.** None.
