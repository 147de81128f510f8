# X49. With a history, a change of grader halted the training

**Found by** a tester, a model, in 7.0.0.

**Trigger.** A member graded both its tables with a new grader, as the manual says. `train` halted, since most values in `grade` had moved together.

**Cause.** New towers learn from the history, so today's table never counted as learned anew, even if the history had moved with it.

**Fix.** In a training, a column's move as a whole only warns if the history's column has moved too, and today's distribution is within a third of the history's. The ruling spoke only of graders, but this halt is the trainer's, which cannot tell a grade from another column. A move in one table alone, or in a refresh, halts as before.

**Cost.** One more comparison of two samples of 1,024 rows.

**Test.** `data`'s `checks::a_training_takes_a_column_that_has_moved_alike_in_the_history_and_in_todays_table`.
