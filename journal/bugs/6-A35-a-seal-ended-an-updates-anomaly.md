# A35. An `anomaly` on an update ended once the table had the same row

**Found by** a tester (a model) of the core.

**How it showed.** Payroll sent ten forged rows, and the same rows for 300 safe customers. All ten had an `anomaly` until its table had those rows, and then none did.

**Cause.** An update is ranked among the served version's views, and a seal among its own, which include all those updates. The history carried no `anomaly` over.

**Fix.** The history keeps each updated view that was disputed. A seal keeps the alert while it is a favourite, is no more than the threshold riskier than that view, and most of the others find the customer risky. The alert ages and is cleared like any other.

**Test.** `an_anomaly_on_an_update_outlasts_a_table_with_the_same_rows`, seen to fail without the fix.

**Cost.** An honest customer's disputed update can stay alerted for all 30 versions, where a shift in the ranks might have ended that sooner. A history that has such rows stores one more bit for each member and customer.

**Not covered.** An update's `anomaly` for towers that contradict each other is still judged anew by each seal. So is an update that the table lacks, or that came after the candidate was examined.

**What the fix broke.** A tester (a model) of the fixes found that a clearing missed such an `anomaly` until a run had sealed it, since it had no age. `an_updates_anomaly_can_be_cleared_before_it_is_sealed` checks the mend.
