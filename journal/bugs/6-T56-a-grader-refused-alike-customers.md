# T56. A grader refused an update of 1,000 customers who were alike

**Found by** a tester (a model) of the fixes.

**How it showed.** `grade apply` said that a column had moved.

**Cause.** It took any 1,000 rows for a fair sample of its table, though an update's customers may all have changed for one reason.

**What failed.** We compared rows that go to a pipe only if they were at least half as many as the grader was fitted to. A reviewer (a model) saw that a broken table could then pass, against the promise that it is refused, so that is undone.

**The refusal stays.** Such an update has the same bytes as a table whose column is stuck. The message names `--accept-data-change`, with which it is graded.
