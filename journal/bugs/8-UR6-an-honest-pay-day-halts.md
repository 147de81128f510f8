# UR6. An honest pay day halts a run (open)

**Found** by a tester, a model, in the fix for O13, which caused it. A column that is new for 15% of the customers each night, and for 90% on pay day, halts that night and the next. Listing it under `volatile` avoids that.

**Cause.** Its unchanged cells make it seem steady.

**Why the fix for O13 stays.** Without it, a column that was sorted by itself is served with no word, which is worse than a halt that names the column.

**What to try.** Remember the resemblance among the cells that changed, which is 0 for such a column on every night.

**Test**, which is expected to fail: `checks::a_column_that_is_new_for_a_few_each_night_may_be_new_for_most_on_pay_day`.
