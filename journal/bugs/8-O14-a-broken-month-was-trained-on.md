# O14. A broken month of a dated history was trained on (partly open)

**Found** by the bench of broken data, as 7.0.0 was released.

**Cause.** Months were compared with nothing remembered of their columns, and a grader compared none.

**Fix.** Each column's median resemblance is its usual one, so a column out of order and a large shuffle are [found](../four-tests-of-broken-data.md#mending-what-got-worse). X42's test finds a twentieth of a steady column in cents. `grade apply` now makes that test on the raw months.

**Cost.** A history that has such a month halts one run. A graded one with a real hundredfold change needs `--accept-data-change` each time that it is graded.

**Test.** `broken_months::a_month_with_one_column_out_of_order_halts_but_one_that_is_renewed_each_year_or_quarter_does_not` and `histories::a_month_in_cents_is_refused_though_the_grader_was_fitted_to_it`.

**No system could tell** these from an honest history, which can have the very same rows. Both draw a warning.

- A change that has no month a year away from it may be a season.
- A month that lacks some rows may list only the customers who were active in it.

**Still open**, each with a test that is expected to fail. None has had an attempt.

- A month with a fifth of its rows shuffled: 0 of 48 halt. It resembles its neighbours less than they do each other, which a test could use. `broken_months::a_month_with_a_fifth_of_its_rows_shuffled_halts`.
- A twentieth in cents, in a restless column or a small table: 19 of 48 of all kinds halt. Range could be applied to each month. `broken_months::a_few_rows_in_cents_halt_in_a_column_that_is_new_each_month`.
- A grader makes no other test of its raw months, since it has nowhere to keep an acceptance. `histories::a_month_that_has_lost_a_column_is_refused_before_it_is_graded`. Nor does anything check that today's table had the history's grader, which has no test.
