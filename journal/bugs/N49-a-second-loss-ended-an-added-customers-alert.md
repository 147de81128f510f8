# N49. A second loss of entries ended an added customer's alert

Found by an independent tester, behind the fix of [N47](N47-a-restart-and-a-loss-ended-an-alert.md).

**How it showed.** The entries began anew twice while payroll's embedders were down, which one restore can cause. An added customer with a `replay` was then certified.

**Cause.** The bank added the customer again after the first loss, and the file of peaks noted that as a fresh start. The second recall therefore dropped the peak, which payroll had yet to take over.

**Fix.** No fresh start is noted for a member and customer who have a peak from before a loss.

**Test.** `intake::memory::two_losses_without_a_member_end_no_alert_on_an_added_customer` was seen to fail without the fix.

**Cost.** A standby now reads its file of peaks too, at a version's first addition and at the first after a loss.
