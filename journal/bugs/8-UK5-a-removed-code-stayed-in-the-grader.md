# UK5. A code that left today's TOML file still applied to changed rows

**Found** by a tester, a model, before 8.0.0 was released. 300 unchanged rows that were sent again all changed their answers.

**Cause.** X45's check looked only for codes that the grader lacked, since the bins know those of the fitted table. They do not know those of `--today`. And an undated table that was described like a dated history passed for that history.

**Fix.** A code that only one of the two descriptions has is a difference, unless the bins know it. A grader remembers whether its table was dated.

**Cost.** Such a member must fit its grader again, as the manual already said.

**Test.** `histories::a_code_that_has_left_todays_description_is_noticed`.
