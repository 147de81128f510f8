# X36. A few dates of 9999-12-31 matured every young loan

**Found** by a tester, a model, in 7.0.0. A hundred undrawn applications made a year of young loans count as repaid, and every risk fell by a third.

**Cause.** Any month with a tenth of the median month's rows set the age, however far away it was.

**Fix.** What lies beyond an empty month counts only if it looks like lending that has resumed: half a usual month's rows and, after over a year's pause, three months in a row or most of the labels. Years from 2100 on never count. Other rows there are passed over if they have no label, and refused by row if they have.

**Test.** `loans::undrawn_applications_with_a_far_date_age_no_loan_however_many_they_are`, and `a_mistyped_year_does_not_make_young_loans_count`.

**Cost.** A lender that resumes after an empty month must leave its first few loans' labels null.
