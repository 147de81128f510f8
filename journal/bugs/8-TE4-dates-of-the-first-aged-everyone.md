# TE4. An export with dates up to the 1st aged everyone by a month

**Found** by a tester, a model, before 8.0.0 was released. For one night, 125 of 322 declines became approvals.

**Cause.** X35's first fix took a month with just one day for a finished one, which is true only of snapshots.

**Fix.** The guess at today's month is gone, with the reading of dates as ages. Such a column is left out and named. See [the decision](../dates-as-ages.md), which has the cost.

**Test.** `columns_of_dates::a_dated_historys_dates_reach_no_loan_and_no_customer_and_are_named`.
