# X46. A grader's exposure pooled all months

**Found by** a tester, a model, in 7.0.0.

**Trigger.** A dated history has a sum for the year to date, or a date. `fit --max-exposure 0.5` printed about .1 and .01, and today's grades gave away about .8 of each.

**Cause.** The variance between months counted as hidden, although the bank knows each grade's month.

**Fix.** `Views` follows one sample of customers through the months, and picks each month's rows as the join does. Each column is measured within each month, and the worst is printed and held to the limit. A month's numbers get bins of their own, since they may all lie in one bin of the whole history's. A month counts for a column only with 1,000 values, or half as many as its fullest month: four values in fifteen grades would look wholly exposed.

**Cost.** The sample has at most 2^27 cells, an eighth of an undated table's, since it keeps whole numbers. The worst of many months is a little high by chance. A limit now gives wider bands.

**What still passes.** Months over twenty years before the latest are not measured. Nor is what one customer's grades show together over time, as the manual's limits say.

**Test.** In `grade`'s `histories`: `a_column_that_moves_with_the_calendar_is_exposed_as_in_one_month`, and `a_month_with_a_handful_of_values_does_not_make_a_column_look_exposed`.
