# A35. An `anomaly` on an update ended once the table had the same row (open in part)

**Found by** a tester (a model) of the core.

**How it showed.** Payroll sent ten forged rows, and the same rows for 300 safe customers. All ten had an `anomaly` until its table had those rows, and then none did.

**Cause.** An update is ranked among the served version's views, and a seal among its own, which include all those updates. The history carried no `anomaly` over.

**Fix.** The history keeps each updated view that was disputed. A seal keeps the alert while it is a favourite, is no more than the threshold riskier than that view, and most of the others find the customer risky. The alert ages and is cleared like any other.

**Test.** `an_anomaly_on_an_update_outlasts_a_table_with_the_same_rows`, seen to fail without the fix.

**Cost.** An honest customer's disputed update can stay alerted for all 30 versions, where a shift in the ranks might have ended that sooner. A history that has such rows stores one more bit for each member and customer.

**The rest.** An update that the table lacked, or that came after the candidate was examined, was ranked anew by each version. It now takes its `anomaly` over at the switch, on the same terms. So does an `anomaly` for towers that contradict each other. The tests are `an_anomaly_on_an_update_outlasts_a_table_that_lacks_it_until_it_is_cleared` and `an_anomaly_for_towers_that_contradict_each_other_stays_while_the_others_dispute_the_view`.

**Open.** If such towers give a view that is not safe, or that nobody disputes, a member ends the alert by making those rows its norm. Keeping the alert while the view stays put was weighed and not built: the history has only views, so a member could then not take the row back. An odd row and its honest correction can have the same view, and once odd rows are the norm both lie inside the boundary. Keeping the embedding would tell them apart only until the next towers. 5.0.0's limits already say that a liar can make odd embeddings its norm. `so_does_one_whose_view_is_not_safe` is expected to fail.

**What the fix broke.** A tester (a model) of the fixes found that a clearing missed such an `anomaly` until a run had sealed it, since it had no age. `an_updates_anomaly_can_be_cleared_before_it_is_sealed` checks the mend.
