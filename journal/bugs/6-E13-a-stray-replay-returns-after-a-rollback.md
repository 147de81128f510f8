# E13. A `replay` that only a broken table raised returns after a rollback (open)

**Found by** a tester (a model) of the fixes to updates. It is a regression of [E2's fix](6-E2-rollback-ends-replays-of-new-customers.md).

**How it shows.** A broken table and its correction raise `replay`. A rollback ends the alert, and the next run brings it back if the member has ever updated that customer. They are referred until the bank clears it.

**Cause.** `Scope::OnUpdates` takes any sealed alert on a row that was ever updated for an update's, and all of those are owed to the next run.

**Tried.** Leaving out the alerts that the seals alone would raise is not enough. A real leap whose updates the tables contain looks the same, and would end if the rollback's version lacks the customer.

**Left to try.** Record in the alert history whether an update set the peak or made the fall, in place of `ever_updated`.

**Test.** `a_rollback_forgets_what_only_seals_raised_on_a_customer_who_was_once_updated` is expected to fail.
