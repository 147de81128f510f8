# X35. A column of dates doubled the served risks

**Found** by a tester, a model, in 7.0.0. With the day of the last late payment as a column, the mean risk served was about twice the truth.

**Cause.** Matured loans are over a year old, so on the calendar every newer date meant "just now".

**Fix.** A date is learned as the time before its loan's month, and served as the time before a month that the run pins in its table's listing. [The journal](../dates-as-ages.md) has the design. A grader leaves such columns out, and names them.

**Test.** `ages::*` in `data`, and `training::ages::dates_of_the_same_age_get_the_same_risk_a_year_later_from_a_table_and_from_an_update`.

**Cost.** A history's columns of dates are binned twice, and each run samples today's. Bins gain `ages`, and a listing `today`. Earlier bins keep their reading, so their owners must train again.

The nodes' processor time for a training on `synth --customers 200000 --features 12 --members 3 --months 36`, in development builds, in turns, on a machine at a load of about 100:

| | before, s | now, s | ratio |
|---|---|---|---|
| as generated, six runs each | 12.9 to 16.7 | 13.2 to 17.3 | 1.02 |
| with a date of birth at each member, five and four runs | 14.4 to 17.9 | 17.1 to 20.6 | 1.16 |
| the same again in the other order, five runs each | 15.1 to 19.2 | 15.9 to 21.1 | 1.06 |

So a column of dates among five costs about a tenth, and this machine could not say on which side.
