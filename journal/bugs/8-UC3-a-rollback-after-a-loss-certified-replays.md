# UC3. After the latest versions were lost, a rollback certified their replays

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** Ten customers have a `replay`. The bank's store goes back to before the versions that raised those, and the coordinator's disk is lost. The bank rolls back in place of training. All ten were certified, with no warning.

**Cause.** The rollback's watch knew that it was blind, but doubted only updated rows.

**Fix.** Such a rollback halts before its switch, and names `train`, which doubts everyone and warns. Doubting everyone in the rollback would take one entry with the whole roster, and would refer every application all the same.

**Cost.** After that loss, only a run brings scoring back.

**Test.** `intake::alert_repairs::a_rollback_halts_if_the_alerts_of_later_versions_are_lost`.
