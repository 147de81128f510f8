# UL2. After a night with no run, the halt advised too high a position

A tester, a model, found it. The fix for TM2 had caused it.

**Trigger.** The insurer exported, stated its position, and sent 200 more rows. No run read the table, and the next export failed. The run halted, and advised a position above those rows. The operator stated that, and 199 answers went back.

**Cause.** Files that lay in place were sighted at the log's end, which is only an upper bound, and the error printed that as what they contain. So it did for a table that had halted its own run.

**Fix.** Files are sighted at the position that they state. If they state none, or one that an earlier table has stated too, their own may have yet to be written, and the log's end is stored as a bound. A halt prints only a position that the bytes have stated or that a run has found. Otherwise it asks for the one that was noted at the export.

**What still passes.** Under a bound, a failed export is caught only by the updates that come after the sighting ([VL1](8-VL1-a-failed-export-passes-under-a-bound.md)). Comparing it with the earlier ones too would halt every honest export whose position is written ten minutes late, and in which a row has changed since its update.

**Cost.** None.

**Tests.** `a_halt_advises_no_position_beyond_the_export_of_files_that_stated_none_of_their_own`, `a_halt_advises_no_position_for_a_table_that_had_halted_its_own_run` and `files_that_no_run_has_read_may_state_only_the_updates_that_had_come_when_they_were_noticed`.
