# U29. A journal that returned after a repair put its old row over the served table's newer one

Found by an independent tester who attacked the fix of [U39](U39-clocks-ordered-a-journals-entries.md).

**How it showed.** Payroll's store lost a row while the only journal was away, and the operator handed it in again. The next table had a newer row, and was served. When the journal came back, its row replaced the table's.

**Cause.** An entry that is appended again stands at the log's end, beyond every table. Its rows were left out only once *every* kept table had passed the loss.

**Fix.** Like a repair's entry ([U26](U26-a-late-repair-outranked-a-newer-table.md)), it records from which position on a table has its rows or newer ones. That is the first position with newer rows, or with a repair's copy of it.
Positions with no rows do not count, since a table can get past those without being exported again.

**A second fix.** If the log had no rows between the loss and a table's position, the journal's row still outranked that table. The position alone cannot decide this, since a comparison with the log
also takes a table that was exported *before* the loss past it, and that table needs the row. But a position that the member *states* says that the table was exported after that update.
So each table now has a note of how far its position rests on a statement, its own or that of a table before it. The entry records its old position, and a table that is stated to reach that one outranks it.

**Still open.** The second fix does nothing for a table that states no position. An independent tester showed that on real processes: 20 customers were served from the table's rows after a refresh, and all 20 from
the journal's older rows once it came back. With a statement, all 20 kept the table's. Such a table may be older than the lost update or newer, and has the same bytes either way, so no rule can choose the right row.
But a run need not take the table. Until it refuses, [the guide](../../docs/updates.md#updates-and-the-nightly-files) tells a member whose rows can change without an update to state the position.

**The fix to try.** `position::find` already halts on a changed table that states nothing while a loss since the last table is open, because lost updates cannot be compared. Let it halt after that loss is repaired too, and ask for `contains_updates`.
A trial did so by noting the last lost position in `Extent`. It made `u29_a_run_takes_no_table_whose_newer_row_a_late_journal_would_outrank` pass, and the only other test in `updates` that failed was the second fix's, which expects such a table to be taken.
The trial was not kept, since it has not been run on real processes, and it changes the documented recovery: after every repair, even a complete one, the next changed table halts the run until its owner adds a line.
It still needs its own error message, that step in the recovery guide and in what `repair lost-updates` prints, and a check that a sweep keeps the mark of the loss.

**Test.** `a_row_that_a_journal_appends_again_does_not_outrank_a_table_that_has_later_rows`, in `updates`. For the second fix,
`positions::a_journal_that_comes_back_to_an_idle_log_outranks_only_a_table_that_states_no_later_position`, and on real processes `a_journal_that_comes_back_after_a_repair_does_not_outrank_a_table_that_states_a_later_position`.
Two tests in `known_issues` are expected to fail. `u29_a_journal_that_comes_back_does_not_outrank_a_newer_table_in_an_idle_log` is the one that the second fix had removed, and gives the table its position by hand.
`u29_a_run_takes_no_table_whose_newer_row_a_late_journal_would_outrank` finds it as a run does. A halt would pass only the second, and leave no way to reach the state that the first sets up.

**Cost.** An entry has one more field, and a version whose table states a position has one more small object in the member's store.
