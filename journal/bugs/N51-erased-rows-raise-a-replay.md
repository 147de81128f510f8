# N51. A returned customer got a `replay` from the rows that were erased

Found by an independent tester of the fixes of N47 to N50, which caused most of it. **It is only partly fixed.**

**How it showed.** Payroll sent a risky row and then a safe one. The bank's store was put back, or payroll missed a rollback. The bank erased the customer and added them again. They were referred with a `replay`, even after a refresh, while a new customer with the same rows was certified.

**Cause.** The peaks that were recalled from a coordinator's disk, or from a replaced version, went by the customer's key, and no erasure ended them. The same was true of those that a running coordinator remembered from lost entries.

**Fix.** A peak now has the position in the bank's log at which its customer got that place: the version's start, or where the addition was collected. Since [U91](U91-a-restore-brought-back-erased-rows.md), each roster change says how far that log had come before the customer's latest erasure.
If it had come as far as the place, the erasure is the later of the two, and both a changed row and a run pass the peak over. A leap after the return belongs to a later place, and so keeps its alert.
Both numbers are the bank's, so no member can end an alert with them. A replaced version also offers only the peaks of each customer's latest place.

**What is left.** An erasure that the bank hands in by a repair is dated only by that repair, so it ends no recalled peak. A peak that a run had already put in the alert history counts again once the bank's table contains the return, with or without a fault,
since the customer is then scored from the members' tables, which no erasure changes. Both can only refer a customer.
`n51_a_repaired_erasure_ends_no_peak` and `n51_the_alert_history_outlasts_an_erasure`, among the known issues, show them, and are expected to fail.

**Tests.** The three tests in `intake::memory` that begin `an_erasure_ends_the_peaks`, and `a_run_takes_over_no_peak_that_an_erasure_has_ended`, were seen to fail without the fix. Each also checks that a leap after a return keeps its alert.
They replace the tester's script, which rested on fixed waits.

**Cost.** A peak takes 19 bytes on a coordinator's disk instead of 11. Release 3.0.0 had no such file. In memory, a version takes 8 more bytes for each addition, and about 40 for each erased customer.
