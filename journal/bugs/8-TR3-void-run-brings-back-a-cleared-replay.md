# TR3. `void-run` brought back a replay that was cleared

A tester, a model, found it before 8.0.0 was released. The fix of X56 caused it.

**Trigger.** Payroll's update makes ten risky customers safe, and the bank clears the replays. That run seals the old table, and the update is served over it. The next table is broken. Roll back, mend it, and void that run. All ten had a `replay` again.

**Cause.** `void-run` took every seal of the sound runs for a peak, also those that an update had replaced.

**Fix.** For an updated customer, the journal's facts say whether the seal was served. The seal itself counts only if the facts with which the member caught up in that version are lost. See [the shared rule](../alerts-and-old-rows.md).

**A second way.** The schedules then found that a second `void-run` started from before the first, and so forgot the clearings in between. It now starts from the latest checkpoint in which no voided table counts.

**A third way.** If the clearing's own run had read the broken table, voiding that run voided the clearing too, since no checkpoint had the state between the two. A run that clears anything now keeps its history from before its seals, and `void-run` starts from that. The schedules then showed that the broken row had also ended the acceptance of the cleared view, so that a rollback's old update became a peak again. `void-run` now gives that back.

**What is left.** With two broken runs in a row, of which the second carried the clearing, void the second first. In the other order the history starts again from before both, and the clearing must be given again.

**Cost.** A clearing's run stores the history twice, for as long as its version is kept.

**Tests.** `alerts::old_rows::voiding_a_run_brings_back_no_cleared_replay`. In `intake::alert_repairs`: `voiding_a_run_brings_back_no_replay_that_was_cleared_on_an_update`, `voiding_a_second_run_undoes_no_clearing_since_the_first` and `voiding_the_run_that_carried_a_clearing_brings_back_no_replay_and_ends_no_other`. The schedules have the third way as the planted flaw `VoidDropsAClearing`.
