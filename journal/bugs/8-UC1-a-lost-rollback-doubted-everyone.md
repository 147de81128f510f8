# UC1. A restore that lost only a rollback doubted everyone

A tester, a model, found it before 8.0.0 was released. The fix of X59 and X60 caused it.

**Trigger.** Back up the bank's store and roll back, with or without a run in between. Lose the store and the ledger, with every disk whole. After the next training, 1,000 of 1,000 honest customers had a `replay` on every member.

**Cause.** The coordinators' copy of the latest checkpoint counted only if it named the highest lost version. A rollback has a higher number, and made no copy.

**Fix.** A rollback that is served writes its number on that copy. If the copy's run is the restored record's latest, no run is lost. The first attempt put the number in the rollback's facts, but a rollback with no alerts and no updates has none.

**Cost.** The copy is written once more for each rollback.

**Tests.** In `intake::alert_repairs`: `nobody_is_doubted_if_the_record_has_lost_only_a_rollback` and `a_lost_run_is_given_back_although_a_rollback_has_followed_it`.
