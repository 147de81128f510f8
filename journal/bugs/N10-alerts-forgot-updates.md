# N10. A refresh cleared an alert that an update had raised

**How it showed.** Found by the review of 1.0.0. Payroll handed in a bad row and then a good one, which raised `replay`. A refresh that changed no file cleared it, and the referral became a certified approval
(`refresh_clears_an_alert_that_an_update_raised.py`). Payroll also withdrew 400 of 4,003 records by rows of nulls, and no run warned (`records_withdrawn_by_update_draw_no_warning.py`).

**Cause.** A run began from the alert history of the served version's seal, which knew nothing of its updates. A member sends a new version only each customer's latest row, so the peak was gone.

**Fix.** It has two parts, since an update is either in the next table or sent again.

- A run reads the served version's updates up to a revision that it pins, and adds their peaks, alerts and withdrawals to the history before `clear-alerts` is applied. The warning counts
  records that updates have withdrawn, even if the table still has them. A table that only lacks a riskier update does not bear out another member's leap.
- While a version rolls out, each row that it is sent takes over the peak of a `replay` that the active version has on it, unless the new version's history has ended that alert. The peak is
  written in the entry, so a standby and the next run have it too. This covers updates that come after the pinned revision, as during a wait for approval, and rollbacks, and customers who are on no roster yet.

**What failed on the way.** The first part alone was the plan. It would have lost every leap that a member makes between a candidate's examination and its roll-out. Adding a peak only if the table
contains its update was rejected too, since a liar states its own position, and could then leave the update out.

**Tests.** `an_alert_that_updates_raised_lasts_until_it_is_cleared` and `withdrawals_by_update_draw_a_warning` were seen to fail without the fix. `tables_that_lack_riskier_updates_excuse_no_leap` and
`a_leap_between_two_updates_is_alerted_in_thirty_versions` hold the new code to the old rules.

**Cost.** If the served version has had updates, a run loads it and its entries once more, beside the seal. A sealed row is alerted while its table lacks a much riskier update. No answer has that alert, since the update
replaces the row, but the report counts it. A member whose table brings withdrawn records back is warned of for one more run.

**Two gaps behind the fix.** Only a peak that had raised an alert was carried into the next version, so small steps that came late in a run did not add up. Now any peak that an update has set is carried, if the row has fallen from it
(`small_steps_between_updates_add_up_across_a_switch` in `model`). Such a peak misses one version's fading.

And if the bank's store lost the entries, the members sent only their latest rows again, so a referral became a certified approval. Each coordinator now keeps the alerts' state from before the loss, and rows that are collected anew
take their peaks from it (`lost_entries_end_no_alert_and_lead_to_no_guess_at_when_a_customer_returned`). That holds about 26 more bytes a customer until the next version. A leader that has restarted since the loss takes them from its disk ([N47](N47-a-restart-and-a-loss-ended-an-alert.md)).
