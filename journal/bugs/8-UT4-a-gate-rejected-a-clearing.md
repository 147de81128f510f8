# UT4 and UT5. Reports counted alerts that were being cleared, and withdrawals that were over

**Found** by a tester, a model, in the fix for TC8, which caused both.

**UT4.** With `gates.min_certified`, `clear-alerts` was rejected for the very alerts that it cleared, and 2,019 of 6,000 customers stayed referred. The assessment gave updated rows the served version's alerts. It no longer does for the member whose alerts the run clears or voids. So that run's report also leaves out the alerts on that member's updates which stay.

**UT5.** A report had 16% `no_record`, and gateways none. A withdrawal has no position, and was put at the last of its entry. It is now put at the first, so a report may leave out one that the table lacks, as 7.0.0 did.

**Tests.** None yet. The tester's scripts were run again on real processes.
