# TR3. `void-run` brought back a replay that was cleared (one case is open)

A tester, a model, found it before 8.0.0 was released. The fix of X56 caused it.

**Trigger.** Payroll's update makes ten risky customers safe, and the bank clears the replays. That run seals the old table, and the update is served over it. The next table is broken. Roll back, mend it, and void that run. All ten had a `replay` again.

**Cause.** `void-run` took every seal of the sound runs for a peak, also those that an update had replaced.

**Fix.** For an updated customer, the journal's facts say whether the seal was served. The seal itself counts only if the facts with which the member caught up in that version are lost. See [the shared rule](../alerts-and-old-rows.md).

**A second way.** The schedules then found that a second `void-run` started from before the first, and so forgot the clearings in between. It now starts from the latest checkpoint in which no voided table counts.

**Tests.** `alerts::old_rows::voiding_a_run_brings_back_no_cleared_replay`. In `intake::alert_repairs`: `voiding_a_run_brings_back_no_replay_that_was_cleared_on_an_update` and `voiding_a_second_run_undoes_no_clearing_since_the_first`.

**Open.** If the clearing's own refresh read the broken table, voiding that run voids the clearing too, for the customers whom that table made risky. No checkpoint has the state between the two. A second `clear-alerts` ends those alerts. A fix must store each run's clearings as facts, and replay the runs in order. `alerts::open_bugs::voiding_the_run_that_carried_a_clearing_brings_back_no_replay` is expected to panic, and the schedules' oracle leaves this case out.
