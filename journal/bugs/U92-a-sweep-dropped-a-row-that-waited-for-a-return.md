# U92. A sweep dropped a row that came after an erasure, because its customer was on every kept roster

Found by an independent tester who checked the promises on real processes.

**How it showed.** With `keep_versions = 0`, the bank erased a customer while a run that had made its roster waited for payroll. Payroll then sent a row for them, and exported a table that contained it.
When the bank added the customer again, they were certified on payroll's nulls.

**Cause.** A sweep drops a row that every kept version's table contains, unless a version has erased its customer and added them again, and so answers for them from the log. It overlooked those who stand erased and have yet to return.

**Fix.** The sweep notes those too, if the log has a row for them. A row from before the erasure still goes at once.

**Test.** `a_row_that_came_after_an_erasure_waits_although_its_customer_is_on_every_kept_roster`, in `intake/returns.rs`, was seen to fail without the fix.

**Cost.** Such a row stays for as long as that version is kept, and then for 30 days like any other that waits.
