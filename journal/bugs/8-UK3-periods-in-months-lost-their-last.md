# UK3, UK7. Periods in months lost their last month

**Found** by a tester, a model, before 8.0.0 was released. 84% of the loans had a period, and 65% found one, with no warning. That needed a history in which most periods are followed by a gap, and either a grader (UK3) or a pattern such as `%b-%y` (UK7).

**Cause.** Such a history shows that `to` is a last month only by how it is written. The grader wrote it as a time, and the pattern was not asked whether it has a day.

**Fix.** A grader writes such ends as months, and a pattern with no day names months.

**Cost.** In such a graded history, `to` is text.

**Tests.** `histories::graded_periods_that_end_in_months_still_do` and `dated::a_period_whose_pattern_has_no_day_lasts_through_its_last_month`.
