# T15. A feature named `default` was dropped in silence

**Found by** a tester (a model) of members' files.

**How it showed.** Neither `train` nor `grade fit` used or named it.

**Cause.** The name is kept for the label.

**Fix.** Runs, `doctor` and `grade fit` name it in a warning, as they do any column that the model cannot use, unless `ignore` lists it.

**Test.** `meanings::a_column_named_default_that_is_not_the_label_is_named`, in `data`, and `tables::a_pipe_through_a_grader_passes_on_a_feed_and_fails_if_the_grader_does`.

**Cost.** None.
