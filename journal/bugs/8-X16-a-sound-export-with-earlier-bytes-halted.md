# X16. A sound export that returned to earlier bytes halted every run

**Found by** a tester (a model), in 7.0.0. It was part of O34.

**Cause.** Once the log had let go of any row since those bytes were read, they counted as lacking it, even if a later update had restored the old value.

**Fix.** [One rule](../one-rule-for-unchanged-tables.md). The store keeps a dead row for `explain_days`, so the run reads each customer's latest from there.

**Test.** `a_table_may_return_to_earlier_bytes_once_the_log_has_dropped_the_rows_in_between`.

**Cost.** Unchanged bytes under a higher position read the heads of the batches since. If those have been thinned, nothing shows that the export is fresh. The run then halts, and says that another order of rows will pass.
