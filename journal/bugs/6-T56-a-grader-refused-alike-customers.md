# T56. A grader refused an update of 1,000 customers who were alike

**Found by** a tester (a model) of the fixes.

**How it showed.** `grade apply` said that a column had moved.

**Cause.** It took any 1,000 rows for a fair sample of its table, though an update's customers may all have changed for one reason.

**Fix.** Rows that go to a pipe, as an update's do, are compared with the table only if they are at least half as many as the grader was fitted to.

**Test.** `an_update_may_have_many_customers_who_are_alike_unless_they_are_most_of_the_table`, in `grade`. It first has the same rows refused by the call that the pipe used to make.

**Cost.** Such an update with an empty column or another unit is now graded, with at most a warning. That is so without a grader too, and nothing tells it from a sound one.
