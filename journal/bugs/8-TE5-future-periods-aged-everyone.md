# TE5. Periods that begin in the future moved today's month

**Found** by a tester, a model, before 8.0.0 was released. With changes agreed three months ahead, 181 of 393 declines became approvals.

**Cause.** X35's first fix held that a history cannot end after today.

**Fix.** The guess at today's month is gone, with the reading of dates as ages. Such a column is left out and named. See [the decision](../dates-as-ages.md), which has the cost.

**Test.** `columns_of_dates::a_dated_historys_dates_reach_no_loan_and_no_customer_and_are_named`.
