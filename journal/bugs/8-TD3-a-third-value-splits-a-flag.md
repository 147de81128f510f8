# TD3. One third value splits the groups Y and yes again

A tester, a model, found it while checking the fix for X95. It is open.

**Trigger.** A column of groups had `Y`, `N`, `yes` and `no`, and `unknown` in 5 of 3,000 cells. `review fairness` showed five groups, and a ratio of 1.00 for `Y`, where the truth was .53. 7.0.0 does the same.

**Cause.** `named` in `data/preprocessing/groups.rs` merges these words only if every value is one of them.

**What to try.** Merge `Y` with `yes` and `N` with `no` in any case, but not `F` with `N`.

**Test.** `a_third_value_does_not_split_the_words_for_yes_into_groups` is expected to panic.
