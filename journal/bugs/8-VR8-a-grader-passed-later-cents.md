# VR8. A grader passed a month in cents that came after it was fitted

**Found** by a tester, a model, as a gap in the fix for O14. 5% of a steady amount in cents passed in 5 of 5 histories. The same fix refused honest histories that had a time as a number, such as 202611 or seconds since 1970.

**Cause.** The months were compared under the grader's bins, which put all large amounts in their last cell. And a clock's values all move together.

**Fix.** `grade apply` compares the months under bins of that very history, as a trainer does. For both, a column whose numbers all read as times in one form is treated as dates are. We first excused a shift in which nearly all went forward by under 2%, but the tester's honest histories still halted.

**Cost.** `grade apply` samples a dated history and reads it once more, unless it has `--accept-data-change`.

**Test.** `histories::a_few_rows_in_cents_are_refused_though_the_grader_was_fitted_before_them` and `broken_months::a_time_that_is_written_as_a_number_moves_on_without_a_halt`.
