# VZ1. A threshold that was carried into the next version hid lies

A tester, a model, found it. The fix for [TR11](8-TR11-a-refresh-loses-a-lifted-threshold.md) had caused it, and it was in no release.

**Trigger.** The bank's table drops 90 customers for a night. Payroll makes 40 others much riskier by update, and a refresh follows. Its safer rows for the 90 wait, and the bank adds them again. None got a `replay`, and 31 were certified approvals, where honest rows gave 13. 7.0.0 alerts all 90.

**Cause.** The carried lift applied to any update that was not new. A row that waits for its customer is not new, though no version has served it.

**Fix.** The carried lift is gone, so TR11 is open again. The tester's script now alerts all 90.

**Test.** None of its own, since the mechanism is gone. Whoever tries TR11 again should write this trigger as a test first.
