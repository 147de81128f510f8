# X47. A grader passed an export that had lost 40% of a column

**Found by** a tester, a model, in 7.0.0.

**Trigger.** A column was empty in a history's first 16 months, and is full today. An export that lost 40% of it was graded and published.

**Cause.** Today's table was held to the counts of all months together.

**Fix.** A grader keeps two counts. An undated table is held to the rows that reach the history's latest whole month, and a dated one to all its rows. An undated history has no later rows, so the table given as `--today` takes their place.

**The same mistake elsewhere.** The counts were of a sample of at most 4 million rows. The test of Loss takes a larger table's further rows for newcomers, who need have no values, so 7.0.0 graded 9 million rows that had lost 40% of a column. Every row is now counted, and those are refused. That was tried by hand, and has no test, for its size.

**Cost.** `fit` reads the table once more.

**Test.** In `grade`'s `histories`: `todays_table_is_refused_if_it_has_lost_values_that_only_the_latest_months_had`.
