# T32. Behind a grader, renamed categories were published

**Found by** a tester (a model) of the clients.

**How it showed.** Every value of a column had a new name. `grade apply` only warned, and 524 of 8,000 actions changed.

**Cause.** A grader counted the cells that are not null, but not those that it recognises.

**Fix.** It counts both, and refuses by a run's own rule.

**Test.** `a_column_whose_categories_have_new_names_is_refused_but_one_with_a_few_new_ones_is_not`, in `grade`.

**Cost.** A grader from an earlier release has no such counts, and only warns until it is fitted again.

**Categories that change slowly** are in the end refused too, and that is no bug. A run compares with the night before because it learns new categories at each training. A grader learns none, so by then it scores over a third of the column as unknown, however slowly that came about. The refusal now says to fit it again.
