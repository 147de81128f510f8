# TM3. A restore forgot which bytes were read

A tester, a model, found it while checking the fixes for X13 to X16. 7.0.0 has it too.

**Trigger.** Payroll backed up on Sunday, and Monday's export was published. On Tuesday it sent 200 rows and restored its store, and the journals put every update back. Its export failed and left Monday's file, and its script stated Tuesday's position. 156 of the 200 answers went back, 13 from decline to approve.

**Cause.** Only the store remembered the bytes.

**Fix.** [Sightings](../one-rule-for-unchanged-tables.md) are on every trainer's disk too, and a run levels the two before it judges its table. They are lost only with the store and all those disks.

**Cost.** One small object for each table, which is never deleted, and four listings in each run.

**Test.** `intake::stale_exports::a_failed_export_halts_although_the_store_is_from_before_that_table`. The test that was expected to fail had no disk, and is now `a_signed_table_is_known_again_by_its_sighting_alone`.
