# TE7. Two sound histories halted

**Found** by a tester, a model, before 8.0.0 was released.

**Amounts of two sizes**, such as 5 to 9 or 500 to 900, passed for cents in every month. X42's fix did not ask whether as many customers fell as leapt. Now one way must have over twice the other. So a like share of other rows in cents each month is missed, unless some month is clean. Test: `broken_months::amounts_of_two_sizes_that_leap_both_ways_are_no_change_of_unit`.

**A few days of lending after an empty month** were refused until they reached half a usual month. X36's fix counted them, and could not tell them from mistyped dates, which would age every loan. Their pace tells: strays are spread thinly, and a mistyped batch has one day. Lending now counts as resumed once it has ten loans on three days, at half the usual daily pace. Its first two days are still refused by row if they have labels. Test: `loans::a_few_days_of_lending_after_an_empty_month_are_taken_but_no_strays_and_no_single_batch`.
