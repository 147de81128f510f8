# X44. An honest month with empty values halted the first training

**Found** by a tester, a model, in 7.0.0. A payment holiday for 15% of the customers halted it, as "broken beside the last version's", though there was none.

**Cause.** A past month was held to a night's `max_loss`.

**Fix.** A loss of under a fifth of a column's usual values warns. From there on it halts until it is accepted, however many smaller ones there are. A first run's halt names no last version.

**Test.** `broken_months::a_month_that_has_lost_under_a_fifth_of_a_columns_values_only_warns`.

**Cost.** A broken month that lost between a tenth and a fifth is learned, with a warning. The share is that of 2,048 customers, so the line is sharp to about two points.
