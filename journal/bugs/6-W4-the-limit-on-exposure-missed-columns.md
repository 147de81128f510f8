# Banning a column doubled what a grade told of it (W4)

**Found by** a tester (a model) of training.

**How it showed.** Under `--max-exposure 0.3`, the grades explained 0.65 of a banned `age`, and nothing was printed for it. With one word among the ages, 0.0005 was printed for the same 0.65.

**Cause.** Exposure was measured in the grader's own bins. Those lack banned and ignored columns, and put nearly all the numbers of a column with a word in one category.

**Fix.** `Gauges` has bins of its own for every column of the file. A column of categories with many numbers is measured both ways. An ignored column that cannot be read, such as one of lists, gets a warning.

**Test.** `the_limit_holds_for_a_column_that_is_banned_or_ignored_or_has_a_stray_word`.

**Cost.** `grade fit` samples the table once more, and reads it again for each ignored column. Under a limit, grades may be coarser than before.

**What a tester (a model) of the fix found.** A banned column that could not be read failed the fit. It now draws the same warning as an ignored one, in `a_banned_column_that_cannot_be_read_only_draws_a_warning`.
