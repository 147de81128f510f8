# U29. A journal that returned after a repair put its old row over the served table's newer one

Found by an independent tester who attacked the fix of [U39](U39-clocks-ordered-a-journals-entries.md).

**How it showed.** Payroll's store lost a row while the only journal was away, and the operator handed it in again. The next table had a newer row, and was served. When the journal came back, its row replaced the table's.

**Cause.** An entry that is appended again stands at the log's end, beyond every table. Its rows were left out only once *every* kept table had passed the loss.

**Fix.** Like a repair's entry ([U26](U26-a-late-repair-outranked-a-newer-table.md)), it records from which position on a table has its rows or newer ones. That is the first position with newer rows, or with a repair's copy of it.
Positions with no rows do not count, since a table can get past those without being exported again.

**A second fix.** If the log had no rows between the loss and a table's position, the journal's row still outranked that table. The position alone cannot decide this, since a comparison with the log
also takes a table that was exported *before* the loss past it, and that table needs the row. But a position that the member *states* says that the table was exported after that update.
So each table now has a note of how far its position rests on a statement, its own or that of a table before it. The entry records its old position, and a table that is stated to reach that one outranks it.

**What no fix removes.** A table that states nothing, and whose row differs from the journal's, may be older or newer, and has the same bytes either way. The journal's row stands there, which is right unless the row
changed without an update. [The guide](../../docs/updates.md#updates-and-the-nightly-files) tells a member whose rows can do so to state the position.

**Test.** `a_row_that_a_journal_appends_again_does_not_outrank_a_table_that_has_later_rows`, in `updates`. For the second fix,
`positions::a_journal_that_comes_back_to_an_idle_log_outranks_only_a_table_that_states_no_later_position`, and on real processes `a_journal_that_comes_back_after_a_repair_does_not_outrank_a_table_that_states_a_later_position`.

**Cost.** An entry has one more field, and a version whose table states a position has one more small object in the member's store.
