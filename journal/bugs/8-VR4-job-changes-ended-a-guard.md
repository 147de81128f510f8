# VR4. One night of job changes ended the guard for a sorted column

**Found** by a tester, a model, in the fix for UR6, which caused it. A sorted `salary` then passed, and 39 of 360 defaulters went from decline to approve.

**Cause.** The profile kept the least resemblance that a column's movers had ever had, and small raises did not count as moves.

**Fix.** It keeps a running mean, to which each night adds a quarter. Every changed cell counts as a move, unless the bins are new.

**Cost.** An amount that drifts for most customers and is renewed for a few halts one run if it is renewed for nearly all. That cannot be told from a sorted column.

**Test.** `checks::a_few_new_jobs_do_not_end_the_guard_of_a_column_that_moves_by_a_little`.
