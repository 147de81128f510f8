# TO5. With `matures_months = 0`, an unfinished month counted day by day

**Found** by a tester, a model, in 7.0.0. Each night's list of loans grew by that day's, so members learned each loan's day.

**Cause.** That setting counted the latest month whatever its latest day, so that a list of matured loans would lose none.

**Fix.** The month waits for its 28th day, unless chance explains (once in a thousand) that it has no later loan. To wait always would drop a quiet last month in silence, which is X37.

**What is left.** A bank with under about seven loans a day, which adds them daily, still shows a month's last few days, and one with two a day its first. It should list its young loans too.

**Test.** `loans::a_list_of_matured_loans_gains_a_month_at_once_and_not_day_by_day`.

**Cost.** A list that ends in mid-month counts that month only once it is whole.
