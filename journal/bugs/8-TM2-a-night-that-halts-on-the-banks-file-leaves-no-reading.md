# TM2. A night that halted on the bank's file left no reading of a member's table

A tester, a model, found it while checking the fix for X15. 7.0.0 has it too.

**Trigger.** Monday's run halted on the bank's own file. On Tuesday payroll sent 200 rows, its export failed and left Monday's file, and its script stated Tuesday's position. `refresh` passed, and 151 of the 200 answers went back, 14 from decline to approve.

**Cause.** A table was remembered only at the end of its reading, and a halt cancels that.

**Fix.** The memory is [a sighting](../one-rule-for-unchanged-tables.md), which needs no reading. When a run ends without some member's table, for whatever reason, the coordinator has that member's trainers sight it. For nights with no run, a trainer also sights files that have lain in place for five to ten minutes.

**What still passes.** A stale file that no run has met, if it is copied into place again. That is [J4](8-J4-what-a-stated-position-can-still-hide.md): nothing tells it from a new export.

**Cost.** A halt waits up to 2 s for the trainers, and each of them hashes its table. Each trainer opens its table every five minutes.

**Tests.** `intake::stale_exports::a_failed_export_halts_although_the_last_run_ended_before_it_read_that_table`, and `files_that_no_run_has_read_may_state_only_the_updates_that_had_come_when_they_were_noticed`.
