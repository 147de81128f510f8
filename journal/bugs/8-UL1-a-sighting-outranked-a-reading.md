# UL1. After the upgrade, a sighting outranked 7.0.0's reading

A tester, a model, found it. The fix for TM2 had caused it.

**Trigger.** 7.0.0 published Monday's table, and payroll sent 200 rows. After the upgrade its export failed, its script stated the new position, and a run halted on the bank's file. The next `refresh` was published, and 190 answers went back.

**Cause.** A reading counted only if the bytes had no sighting, and the halted run had made the first, at the new position.

**Fix.** The lower of the two counts.

The same script showed that files which lay in place were sighted at the log's end, although they stated a lower position. The halt then advised that end, which discards the updates in between. They are now sighted at their stated position, unless an earlier table has stated it too, and the advice says that its number may be too high.

**Cost.** None.

**Tests.** `a_sighting_does_not_outrank_the_reading_of_a_release_that_kept_none`, and `files_that_no_run_has_read_may_state_only_the_updates_that_had_come_when_they_were_noticed`.
