# N51. A returned customer got a `replay` from the rows that were erased

Found by an independent tester of the fixes of N47 to N50, which caused most of it.

**How it showed.** Payroll sent a risky row and then a safe one. The bank's store was put back, or payroll missed a rollback. The bank erased the customer and added them again. They were referred with a `replay`, even after a refresh, while a new customer with the same rows was certified.

**Cause.** The peaks that were recalled from a coordinator's disk, or from a replaced version, went by the customer's key, and no erasure ended them. The same was true of those that a running coordinator remembered from lost entries.

**What failed.** The first fix gave each peak the position in the bank's log at which its customer got that place, and compared it with the position before the erasure. It left two cases.
An erasure that came in a repair had no position of its own, so it ended no peak. And the alert history had no positions at all, so a peak counted again once the bank's table contained the return, with no fault.

**Fix.** A peak belongs to a customer's life, which is a digest of the names of their erasures, and counts in no other. That holds for the coordinators' disks, for replaced versions, for what updates said, and for the history,
whose lives are in each version's list of those who have returned. Only the bank signs an erasure, so no member can end an alert this way. Where release 4 stored a position, the register says which life that was.

**Tests.** In `intake::memory`: the three that begin `an_erasure_ends_the_peaks`, `a_run_takes_over_no_peak_that_an_erasure_has_ended`, `the_alert_history_does_not_outlast_an_erasure`, and
`an_erasure_that_the_bank_loses_and_hands_in_by_a_repair_ends_the_peaks`. Each also checks that a leap after a return keeps its alert.

**Cost.** A peak still takes 19 bytes on a coordinator's disk, and an addition no longer takes any.
