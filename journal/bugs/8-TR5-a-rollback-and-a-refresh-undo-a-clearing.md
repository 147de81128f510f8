# TR5. A rollback and a refresh undid a clearing

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** An update makes ten customers risky, the next table makes them safe, and the bank clears the replays. Run `rollback --to 1` and then `refresh`. All ten replays stood again, though the member had sent nothing.

**Cause.** The rollback is sent the old update again, and that raised the peak a second time.

**Fix.** Such a fact is marked `is_old`, and `Memory::apply` lets it raise no peak while a view is accepted. With nothing accepted it still counts, since a row that waited for its customer looks old although it was never served.

**Tests.** In `alerts::old_rows`: `a_rollback_and_a_refresh_undo_no_clearing` and `a_new_row_under_a_rollback_sets_a_peak_although_an_alert_was_cleared`. On real processes, `intake::alert_repairs::a_risky_update_that_a_rollback_serves_again_undoes_no_clearing`.
