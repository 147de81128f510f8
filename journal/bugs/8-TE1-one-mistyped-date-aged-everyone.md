# TE1. One mistyped date moved every customer's ages

**Found** by a tester, a model, before 8.0.0 was released. One cell of a sparse column was a year late, and 378 of 378 declines became approvals.

**Cause.** X35's first fix took today's month from the table's latest dates, and allowed no stray among fewer than 500.

**Fix.** The guess at today's month is gone, with the reading of dates as ages. Such a column is left out and named. See [the decision](../dates-as-ages.md), which has the cost.

**Test.** `columns_of_dates::a_dated_historys_dates_reach_no_loan_and_no_customer_and_are_named`, and `training::ages::a_historys_dates_are_named_and_move_no_risk_from_a_table_or_from_an_update`.
