# UR6. An honest pay day halted a run

**Found** by a tester, a model, in the fix for O13, which caused it. A column that was new for 15% of the customers each night, and for 90% on pay day, halted that night and the next.

**Cause.** Its unchanged cells made it seem steady.

**Fix.** A profile also remembers what each amount's resemblance would be if everybody moved as far as those who did. That is about 0 for a column that is renewed, however few its movers, and near the usual one for a column that drifts. A column is judged alone only if it is at least half the usual one. Dated histories do the same.

**Cost.** A renewed amount that is sorted by itself passes, as in 7.0.0: it is the very table of a pay day. After an upgrade, a column is judged once it has been seen to change. A category, or an amount that both drifts and is renewed, still halts one run when it is new for nearly everybody, since that cannot be told from a sorted column.

On the bench, a sorted column halts as often as before: in 44 of 60 generated months, and 18 of 25 of Taiwan's.

**Test.** `checks::a_column_that_is_new_for_a_few_each_night_may_be_new_for_most_on_pay_day`, the one after it, and `broken_months::a_column_that_is_renewed_for_a_few_each_month_may_be_renewed_for_all_in_one`.
