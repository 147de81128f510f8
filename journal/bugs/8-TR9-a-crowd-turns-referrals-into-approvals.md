# TR9. A crowd's excuse still turns referrals into approvals (open)

A tester, a model, found it before 8.0.0 was released. The fixes of X50 and X51 are incomplete.

**Trigger.** Payroll's table replays a safe row for 150 risky customers, whose other rows are ordinary. Of the 105 who were `flagged` and referred, 39 become certified approvals with no alert (7.0.0: 90). Their prediction was already `approve`. With 15 replays, which make no crowd, none does.

**Cause, from reading.** `crowds::risk_without` undoes the fall in the log-odds of the member's own head, which understates its weight inside a panel. So it is not the bound that it claims to be.

**What to do.** Scale the fall by the member's weight in each panel, or keep each customer's highest panel score in the checkpoint and excuse only those whom it approved. Either refers more honest customers, so measure it together with TR1.

**A gap in the tests.** The tester also reports that the oracle of `alert_schedules` excuses any `replay` of a customer who was ever risky, even after a clearing, and that the schedules seal no empty rows. So they cannot find TR3, TR5, TR7 or TR8. That is not mended.

**Test.** `alerts::open_bugs::a_crowd_excuses_nobody_whom_the_leap_turns_into_a_certified_approval` is expected to panic.
