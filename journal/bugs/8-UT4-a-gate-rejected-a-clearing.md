# UT4 and UT5. Reports counted alerts that were being cleared, and withdrawals that were over

**Found** by a tester, a model, in the fix for TC8, which caused both.

**UT4.** With `gates.min_certified`, `clear-alerts` was rejected for the very alerts that it cleared, and 2,019 of 6,000 customers stayed referred. The assessment gave updated rows the served version's alerts.

**UT5.** A report had 16% `no_record`, and gateways none. A withdrawal had no position, and was put at the last of its entry.

**Fix.** The first fixes left out the cleared member's alerts, and put a withdrawal at the first position of its entry. [UZ1 and UZ2](8-UZ1-reports-misjudge-updated-rows.md) replaced both: the candidate's own watch judges the rows, and withdrawals state their positions.

**Tests.** `figures::a_report_lacks_the_alerts_on_updates_that_its_run_clears`, and `a_report_counts_just_the_withdrawals_that_the_tables_do_not_contain`.
