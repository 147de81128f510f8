# X95. `review fairness` split a group by its capitals

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** `F` and `f` were two groups, and the ratio was .98 for .58.

**Cause.** Groups went by each cell's raw text.

**Fix.** They go by the plain spelling that a table's categories have, with the same words for a null. The words for yes and for no are merged only if the column has nothing else, since `F` and `N` may be two groups.

**Test.** `preprocessing::groups`, and `fair_lending::the_rates_by_group_are_those_of_the_answers_that_were_served`.

**Cost.** None that was measured.
