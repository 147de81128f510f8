# TR9. A crowd's excuse turned referrals into approvals

A tester, a model, found it before 8.0.0 was released. The fixes of X50 and X51 were incomplete.

**Trigger.** Payroll's table replays a safe row for 150 risky customers. Of the 105 who were `flagged` and referred, 39 became certified approvals with no alert (7.0.0: 90). With 15 replays, which make no crowd, none did.

**Cause.** `crowds::risk_without` undid the fall in the log-odds of the member's own head, which understates its weight inside a panel.

**Fix.** The checkpoint records whom every panel approved before the leap, and a crowd excuses only those. The estimate stays for bad news that has come since, and now also undoes the fall in the member's values. [The design](../alerts-and-trainings.md) has the options.

**Cost.** A run scores every customer once, and keeps one more bit for each member and customer. Earlier checkpoints lack the bits, so a crowd excuses only strangers in the first run after an upgrade.

**Tests.** In `alerts::trainings`: `a_crowd_excuses_nobody_whom_the_leap_turns_into_a_certified_approval` and `a_crowd_excuses_no_leap_that_hides_bad_news_from_the_others_or_from_an_update`.
