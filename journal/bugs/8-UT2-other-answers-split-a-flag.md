# UT2. An answer such as "Prefer not to say" still splits a flag's groups (open)

**Found** by a tester, a model. A column of groups had `Y`, `N`, `1`, `0` and five other cells. `review fairness` showed a ratio of .99 for `Y`, where the truth was .65.

**Cause.** TD3's fix knows only seven words for "unknown".

**What to try.** A column with both halves of two pairs is a flag, whatever else it has.

**Test**, which is expected to fail: `spellings::no_other_answer_splits_a_flag_into_groups`.
