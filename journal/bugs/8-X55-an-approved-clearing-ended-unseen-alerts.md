# X55. A clearing that was approved after a night ended alerts that nobody saw

A tester, a model, found it in 7.0.0.

**Trigger.** Five replays came while `clear-alerts --all` waited for approval. After a night, the approval ended them too.

**Cause.** As X54. The approval ordered a new run with the old order, which named no revision.

**Fix.** As X54. The history of that moment comes from the run that was the latest then. If that is no longer kept, nothing is cleared and the run warns. The first attempt cleared nothing at all, since it took the copy of the night's checkpoint for alerts that were raised anew.

**Cost.** A clearing that waits for more nights than `keep_versions` must be ordered again.

**Test.** `intake::alert_repairs::a_clearing_that_is_approved_after_a_night_ends_no_later_alert`.
