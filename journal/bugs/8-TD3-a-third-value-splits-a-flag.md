# TD3. One third value split the groups Y and yes again

**Found by.** A tester, a model, while checking the fix for X95.

**How it showed.** A column of groups had `Y`, `N`, `yes` and `no`, and `unknown` in 5 of 3,000 cells. `review fairness` showed five groups, and a ratio of 1.00 for `Y`, where the truth was .53.

**Cause.** The words for yes and no were merged only if every value was one of them.

**Fix.** `Y`, `yes` and `true` are always one group, and so are `N`, `no` and `false`. `T`, `F`, `1` and `0` join them only in a flag, which a word such as `unknown` no longer rules out.

**Test.** `spellings::a_third_value_does_not_split_the_words_for_yes_into_groups`.
