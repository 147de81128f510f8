# X10. A repair filed lost updates under an earlier restore

**Found by** a tester (a model), in 7.0.0. The command exited 0, and stored Tuesday's rows below Monday's, where they were never served.

**Cause.** The log remembers a put-back until the next repair, and the command took that for today's loss.

**Fix.** [One path](../one-path-for-a-repair.md). A put-back no longer stands in for a loss. A repair needs neither, so true positions now also work where the log knows of no loss at all. With no position, a row beyond the put-back may be from either side of the restore, and stops the repair.

**Tests.** `an_earlier_restore_does_not_put_a_file_below_the_rows_that_followed_it`, and `tests::repair_schedules` in `updates`.

**Cost.** None but [X9's](8-X9-first-at-was-ignored.md).
