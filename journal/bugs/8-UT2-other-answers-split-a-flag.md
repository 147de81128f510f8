# UT2. An answer such as "Prefer not to say" split a flag's groups

**Found** by a tester, a model. A column of groups had `Y`, `N`, `1`, `0` and five other cells. `review fairness` showed a ratio of .99 for `Y`, where the truth was .65.

**Cause.** TD3's fix knew only seven words for "unknown".

**Fix.** A column that has both no and yes in two spellings is a flag, whatever else it has. A lone `F` beside `M` stays a group of its own, and so do `0` and `1` beside `2`.

**Test.** `spellings::no_other_answer_splits_a_flag_into_groups`, and the unit test in `groups.rs`.
