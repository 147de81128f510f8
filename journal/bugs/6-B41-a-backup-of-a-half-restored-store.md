# B41. A backup of a half-restored store became the newest snapshot

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A restore was killed before it had reached the update log, and the scheduled backup ran. The restore was run again, took that new snapshot, copied nothing and reported success. The updates counted as lost.

**Cause.** An unfinished restore left no mark, and `backup` takes any store with a version for a whole one.

**Fix.** A restore first writes `unfinished-restore`, and deletes that once it has come through all the files. `backup` refuses while it is there.

**Test.** `a_store_whose_restore_was_cut_short_is_not_backed_up_until_that_has_been_run_again`.

**Cost.** No backup is made during a restore, or after an interrupted one until it is run again or the mark is deleted.
