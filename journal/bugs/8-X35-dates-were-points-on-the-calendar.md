# X35. A column of dates doubled the served risks

**Found** by a tester, a model, in 7.0.0. With the day of the last late payment as a column, the mean risk served was about twice the truth.

**Cause.** Matured loans are over a year old, so on the calendar every newer date meant "just now".

**Fix.** A date is learned as the time before its loan's month, and served as the time before a month that the run pins in its table's listing. [The journal](../dates-as-ages.md) has the design. A grader leaves such columns out, and names them.

**Test.** `ages::*` in `data`, and `training::ages::dates_of_the_same_age_get_the_same_risk_a_year_later_from_a_table_and_from_an_update`.

**Cost.** A history's columns of dates are binned twice, and each run samples today's. Bins gain `ages`, and a listing `today`. Earlier bins keep their reading, so their owners must train again.
