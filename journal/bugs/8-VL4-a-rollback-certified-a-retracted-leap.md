# VL4. A rollback certified a leap that its member had taken back

A tester, a model, found it. The fix for UL4 had caused it, and it was in no release.

**Trigger.** Payroll's table makes ten risky customers safe, and its next table takes that back. Three others then improve by update. A rollback to the first table showed no `replay`, and certified ten approvals.

**Cause.** The others' falls excused a sealed `replay` unless the peak had risen since. A member that takes a leap back returns to the peak, and no further.

**Fix.** They excuse it only if the member's latest view is known, is no riskier than the old row, and is a record if that row was. A checkpoint keeps that view for as long as only the others' updates bear the leap out, which is UL4's case.

**Cost.** If that view is not kept, or new towers have made it a little riskier, a rollback shows the sealed `replay`, as in 7.0.0.

**Test.** `alerts::lagging_tables::a_rollback_shows_no_sealed_replay_that_updates_bear_out_unless_a_riskier_row_has_followed`.
