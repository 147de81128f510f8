# A30. A leap across a version that lacked the customer raised no alert

**Found by** a developer (a model), while fixing [E4](6-E4-withdrawal-by-the-bank-ends-a-replay.md).

**How it showed.** The bank's table lacked a risky customer for one version. When they returned, payroll had a safe row for them, and no `replay`. Only the bank can cause the gap.

**Cause.** Only peaks that had raised an alert waited for an absent customer.

**Fix.** Each run keeps the peaks of those whom its roster lacks in shards beside its history, for `alert_versions` versions. They fade as they would on the roster, and end with an overhaul or an erasure. A table or an update that brings the customer back takes them over. See [the rule](../what-the-alerts-remember.md).

**Test.** In `intake::absences`: `a_leap_across_a_version_that_lacks_the_customer_raises_a_replay`, `a_peak_waits_for_a_return_by_update_or_by_table_until_an_erasure_or_its_last_version` and `so_does_a_peak_that_is_set_after_the_candidate_which_lacks_the_customer_was_examined`. The first two were seen to fail without the fix.

**Cost.** Each version stores 35 bytes for every leaver or added customer, which coordinators map from disk. A run that reads the served version looks each of its customers up in the new roster, which was not timed at full size. An honest customer who has improved while away can now get a `replay`, and no crowd excuses one who returns by update.

**A longer gap is no bug.** No alert has been raised, so none ends early. The member cannot cause the gap, and gains nothing by it: had the customer stayed, the same lie would have been accepted after as many versions. The second test checks that limit.
