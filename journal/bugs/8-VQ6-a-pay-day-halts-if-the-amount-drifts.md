# VQ6. An honest pay day halts if the amount also drifts (open)

**Found** by a tester, a model. A last payment moves by 1% each month with a rate of exchange. A tenth are renewed each month, and all in one. `train` halts and `grade apply` refuses, where 7.0.0 trains.

**Cause.** Since the fix for VR4, the drift makes every customer a mover, so the column seems to stay close to its values as it changes.

**Why it is open.** Ignoring small moves mended this (UR6), but let a shuffled column of pay pass (VR4). We kept the halt, which `volatile` ends, and have tried no third way. The fix for VR4 had also taken the drift out of the test, and that case is back.

**Test.** `broken_months::a_column_that_is_renewed_for_a_few_each_month_may_be_renewed_for_all_in_one_though_it_drifts` is expected to fail.
