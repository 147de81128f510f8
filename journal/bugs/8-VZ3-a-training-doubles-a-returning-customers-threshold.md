# VZ3. After a training, most moderate lies about a returning customer pass (open)

A tester, a model, found it. 7.0.0 has it too.

**Trigger.** The bank's table lacks 90 customers, a training follows, and the bank adds them again by update. Payroll's waiting rows are 0.85 standard deviations safer. Only 25 get a `replay`, and 21 are certified approvals, where honest rows give 13. After a refresh in place of the training, all 90 get one.

**Cause**, from reading. With no kept view of the customer, `Watch::weigh` allows for the new towers' drift by lowering the peak a whole threshold.

**To try.** Allow only the drift that the roster's rows have shown under those towers. Nothing has been tried.

**Test.** None yet.
