# O14. A broken month of a dated history was trained on (partly open)

**Found** by the bench of broken data, as 7.0.0 was released.

**Cause.** Months were compared with nothing remembered of their columns, and a grader compared none.

**Fix.** Each column's median resemblance is its usual one, so a column out of order and a large shuffle are [found](../four-tests-of-broken-data.md#mending-what-got-worse). X42's test finds a twentieth of a steady column in cents. [Two more signs](../four-tests-of-broken-data.md#a-month-that-is-broken-in-part) find a small shuffle, and cents in a restless column. `grade apply` now makes all these tests on the raw months.

**Cost.** A history that has such a month halts one run. A graded one with a real change needs `--accept-data-change` each time that it is graded.

**Test.** In `broken_months`: `a_month_with_one_column_out_of_order_halts_but_one_that_is_renewed_each_year_or_quarter_does_not`, `a_month_with_a_fifth_of_its_rows_shuffled_halts` and `a_few_rows_in_cents_halt_in_a_column_that_is_new_each_month`. In `histories`: `a_month_in_cents_is_refused_though_the_grader_was_fitted_to_it` and `a_month_that_has_lost_a_column_is_refused_before_it_is_graded`.

**No system could tell** these from an honest history, which can have the very same rows. Both draw a warning.

- A change that has no month a year away from it may be a season.
- A month that lacks some rows may list only the customers who were active in it.

**Still open.**

- A small shuffle passes in a history's first or last month, and in a table with under two steady columns: 25 of 60 generated histories. `broken_months::a_fifth_shuffled_in_the_first_month_halts` is expected to fail.
- A twentieth in cents passes in 11 of 60. We did not trace those.
- Nothing checks that today's table had the history's grader. That has no test.
