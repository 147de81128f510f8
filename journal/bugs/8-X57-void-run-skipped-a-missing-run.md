# X57. `void-run` forgot a run that was no longer kept

A tester, a model, found it in 7.0.0.

**Trigger.** After two rollbacks, voiding run 4 ended ten replays that rested on run 2's table.

**Cause.** Rollbacks kept run 1 while run 2 dropped out, and the peaks were rebuilt from run 1.

**Fix.** Each checkpoint names the run that it follows. If any run since the starting checkpoint is missing, nothing is voided and the run warns. An alert ends only if its peak was lowered.

**Cost.** The broken table's alerts then need `clear-alerts`. A checkpoint of 7.0.0 names no run, so it counts as following only the run numbered just before it.

**Test.** `intake::alert_repairs::a_run_is_not_voided_if_the_one_before_it_is_no_longer_kept`, and the flaw `VoidSkipsARun`.
