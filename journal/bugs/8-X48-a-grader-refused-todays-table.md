# X48. A grader refused its history's own last snapshot

**Found by** a tester, a model, in 7.0.0.

**Trigger.** A column grows with time, as months of employment do. `grade apply` called today's table broken, and advised fitting again, which could not help.

**Cause, fix and cost.** Those of [X47](8-X47-a-grader-passed-lost-values.md).

**Test.** In `grade`'s `histories`: `a_column_that_grows_with_time_passes_in_todays_table_and_in_the_history`, and `beside_an_undated_history_todays_table_is_held_to_the_one_that_the_grader_was_given`.
