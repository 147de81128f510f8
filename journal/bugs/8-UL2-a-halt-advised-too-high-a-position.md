# UL2. After a night with no run, the halt advised too high a position

A tester, a model, found it. The fix for TM2 had caused it.

**Trigger.** The insurer exported, stated its position, and sent 200 more rows. No run read the table, and the next export failed. The run halted, and advised a position above those rows. The operator stated that, and 199 answers went back.

**Cause.** Files that lay in place were sighted at the log's end, which is only an upper bound.

**Fix.** They are sighted at the position that they state. Only if they state none, or one that an earlier table has stated too, is the log's end taken, since their own may have yet to be written. The error now says that its number is too high if the file is from before that update.

**What still passes.** In that last case, a failed export is caught only by the updates that come after the sighting.

**Cost.** None.

**Test.** `files_that_no_run_has_read_may_state_only_the_updates_that_had_come_when_they_were_noticed`. Expected to fail: `a_halt_advises_no_position_beyond_the_export_of_files_that_stated_none_of_their_own`.
