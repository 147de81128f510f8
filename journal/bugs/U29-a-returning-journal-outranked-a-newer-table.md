# U29. A journal that returned after a repair put its old row over the served table's newer one

Found by an independent tester who attacked the fix of [U39](U39-clocks-ordered-a-journals-entries.md).

**How it showed.** Payroll's store lost a row while the only journal was away, and the operator handed it in again. The next table had a newer row, and was served. When the journal came back, its row replaced the table's.

**Cause.** An entry that is appended again stands at the log's end, beyond every table. Its rows were left out only once *every* kept table had passed the loss.

**Fix.** Like a repair's entry ([U26](U26-a-late-repair-outranked-a-newer-table.md)), it records from which position on a table has its rows or newer ones. That is the first position with newer rows, or with a repair's copy of it.
Positions with no rows do not count, since a table can get past those without being exported again.

**A second fix.** If the log had no rows between the loss and a table's position, the journal's row still outranked that table. The position alone cannot decide this, since a comparison with the log
also takes a table that was exported *before* the loss past it, and that table needs the row. But a position that the member *states* says that the table was exported after that update.
So each table now has a note of how far its position rests on a statement, its own or that of a table before it. The entry records its old position, and a table that is stated to reach that one outranks it.

**A third fix.** The second did nothing for a table that states no position. An independent tester showed that on real processes: 20 customers were served from the table's rows after a refresh, and all 20 from
the journal's older rows once it came back. Such a table may be older than the lost update or newer, and has the same bytes either way, so no rule can choose the right row.
A run therefore halts on a changed table that states nothing, if any position since the last table is marked as lost, even after a repair. It names the line to add.

Two related gaps are closed with it. A table that was compared with the log *before* the loss now counts as reaching the last rows that it was found to have, as if it had stated that.
And an entry also records its old position if that has gone to a later submission. It does not if an older one has it, as after a restore to a later backup, since a table at that position is then older too.

**Tests.** `a_row_that_a_journal_appends_again_does_not_outrank_a_table_that_has_later_rows`, in `updates`, and these in its `positions`:
`a_journal_that_comes_back_to_an_idle_log_outranks_only_a_table_that_states_an_earlier_position`, `a_late_journal_does_not_outrank_a_table_that_was_compared_with_its_row_before_the_loss`
and `a_row_whose_position_went_to_a_later_one_does_not_outrank_a_table_that_states_that_position`. On real processes there is `a_journal_that_comes_back_after_a_repair_does_not_outrank_a_table_that_states_a_later_position`.
The first of those three replaces the tests that took a table past a loss with no statement, which no run does any more.

**Cost.** An entry has one more field, and a version whose table contains an update has one more small object in the member's store.
After a repair by hand, even a complete one, the member's next changed table halts the run until it states its position.
