# A21. A rollback brought customers back without their `replay`

**Found by** a tester (a model) of the core.

**How it showed.** Payroll's updates raised `replay` on 20 customers whom the bank's next table lacked. After a rollback all 20 were certified approvals, for up to 10 s, or until the next refresh if the standby coordinator was down.

**Cause.** While a rollback rolled out, it looked only at the active version's rows. The alerts that waited for absent customers were read once it was active, when its rows had already been examined.

**Fix.** `Track::owed_to_a_rollback` gives the peaks both during the rollout and after it. See [what a rollback inherits](../alerts-for-absent-customers.md#what-a-rollback-inherits).

**Test.** `intake::absences::a_rollback_brings_customers_back_with_their_replays` and `so_it_does_if_the_leap_came_after_the_candidate_was_examined`, both seen to fail without the fix.

**Cost.** While a rollback rolls out, each of its entries takes a pass over the active version's listed, owed and updated alerts, but none over the roster. It was not measured.
