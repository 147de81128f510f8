# UZ1 and UZ2. Reports misjudged some updated rows

**Found** by a tester, a model, in the fixes for TC8 and UT5.

**UZ1.** A report had no `no_record`, and gateways 15%, as in 7.0.0. A withdrawal had no position, so the report could not tell whether the table contained it. Either guess was wrong for someone, and UT5 was the other.

A member's signed changes now state each withdrawal's position (`withdrawn_at`). They state none for a customer whom the bank has added since the version was sealed, since that would show that the member once knew them. For those, and in entries of earlier releases, a withdrawal has [a range of positions](../reports-of-updated-rows.md#what-a-report-cannot-know).

**UZ2.** A refresh's report had 35% alerted, and gateways 46%. 7.0.0 said 48%. The report copied the served version's alerts, but every version judges its updates anew.

The copying is gone, with its exception for clearings. The sample now gets [the candidate's own watch](../reports-of-updated-rows.md), which is the code that makes the gateways' alerts.

**Cost.** A reply that has a withdrawal takes one more byte for each row, and a few for each withdrawal. Stored entries of earlier releases verify as before.

**Tests.** `figures::a_report_counts_just_the_withdrawals_that_the_tables_do_not_contain`, and `a_report_has_the_alerts_that_its_own_version_raises_on_updates`.
