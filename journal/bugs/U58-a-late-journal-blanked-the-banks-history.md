# U58. A late journal with a return blanked the bank's history

Found by an independent tester of the fix of [U46](U46-two-late-journals-left-a-customer-erased.md), which caused it.

**How it showed.** The bank's store lost some updates, an erasure and that customer's return. A repair left them to the table, and the journal came back after a training. A rollback then certified the returned customer on the members' rows from before the erasure, and `reasons` explained earlier decisions by the table's rows instead of the updates that were scored.

**Cause.** For the sake of one return, the journal appended all its entries again at the head. That keeps each customer only in their newest entry, so the erasure was dropped, and it leaves the old positions blank, so nothing showed any more that rows had stood there.

**Fix.** The entries go back to their places. Before that, the head gets a copy of only the latest row of each returned customer whose erasure the log has, or may get from another journal. Where entries must still move, because they would be out of order, `reasons` refuses a decision that was made between their old and their new positions.

**Tests.** `returns::a_late_journal_with_a_return_below_a_table_leaves_older_versions_their_history` and `returns::a_row_that_a_journal_has_moved_beyond_a_decision_is_not_taken_for_no_row`, in `updates`.

**Cost.** That refusal covers every customer without a later row, since the moved entries no longer show whose rows they had. No format has changed.

**Heirs.** No entry is moved now. `every_order_of_late_journals_gives_every_table_the_same_erasures_and_returns` holds every older table to its erasures, and `after_two_late_journals_a_rollback_scores_nobody_on_rows_from_before_their_erasure` rolls back on real processes.
