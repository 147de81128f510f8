# A20. A rollback lost a `replay` that a later table had ended

**Found by** a tester (a model) of the core.

**How it showed.** Payroll's updates raised `replay` on 30 customers. Its next table had their true, risky rows, which rightly ended the alerts. A rollback served the same updates again. The 20 whose peak was not in the target's seal had no alert, and 18 were certified approvals. A table that lifted the threshold did the same.

**Cause.** A rollback took only the alerts that the replaced version still had, and the peaks that updates had set under that very version. An earlier update's peak was only in the history that the rollback discards.

**Fix.** Each run lists the alerts on updates that it takes in, and a rollback inherits those that were listed after its target was made. That includes an alert which came too late for a run, and ended at the switch. See [what a rollback inherits](../alerts-for-absent-customers.md#what-a-rollback-inherits).

**Test.** In `intake::absences`: `a_rollback_serves_an_update_with_the_replay_that_a_later_table_had_ended`, `so_does_a_longer_rollback_that_the_member_misses` and `a_rollback_undoes_only_a_clearing_that_came_after_its_target`, all seen to fail without the fix. The first also has an updated customer whom only the discarded tables found risky, who gets no alert. The model's `a_version_remembers_the_alerts_that_ended_as_it_took_them_over` has the late alert, and was seen to fail without its part of the fix.

**Cost.** The header of the history's index has a second list, of about 100 bytes for each alert that an update raised under a kept version. No release has stored the header's earlier form. A rollback to before a clearing brings an alert on an update back, as it always did one whose peak was sealed.
