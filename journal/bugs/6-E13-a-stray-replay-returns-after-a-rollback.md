# E13. A `replay` that only a broken table raised returned after a rollback

**Found by** a tester (a model) of the fixes to updates. It was a regression of [E2's fix](6-E2-rollback-ends-replays-of-new-customers.md).

**How it showed.** A broken table and its correction raised `replay`. A rollback ended the alert, and the next run brought it back if the member had ever updated that customer.

**Cause.** `Scope::OnUpdates` took any sealed alert on a row that was ever updated for an update's.

**Fix.** The history's mark now lasts only while the row has the `replay` that it had when a run took its update in. Leaving out the alerts that the seals alone would raise was tried first, and ended real leaps whose updates the tables contained.

**Test.** `a_rollback_forgets_what_only_seals_raised_on_a_customer_who_was_once_updated`, seen to fail without the fix.

**Cost.** None. A stored history has the wider mark until the next run.

**Heirs.** Since 7.0.0 such an alert outlasts a rollback, by design: `what_only_seals_raised_outlasts_a_rollback_until_the_risky_tables_run_is_voided`.
