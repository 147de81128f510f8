# VL2. A rollback raises a `replay` on an update that tables bear out (open)

A tester, a model, found it. 7.0.0 has it too. It hides no lie.

**Trigger.** Three members' tables show an improvement, and then payroll's update does. Refresh, and roll back to the version before, which has the same rows. Payroll's replays on 50 such customers go from 2 to 50. The next refresh ends them if the tables' falls are over their thresholds. With smaller falls, 28 stayed where there had been 4.

**Cause.** A rollback's seals may be out of date, so the watch goes by each member's latest view. A checkpoint keeps none for a plain memory, so the others' falls count as 0.

**Options.** None has been built.

| option | why not |
|---|---|
| Count the rollback's own seals | Their members may have taken them back, which would certify a lie, as in [VL4](8-VL4-a-rollback-certified-a-retracted-leap.md). |
| Raise nothing on an update that a rollback sends again | A leap would pass though the others had taken theirs back. |
| Keep every member's latest view of a customer who has an update | It looks sound, and is the one to try. It changes what a checkpoint holds, and how large it is. |

**Test.** Expected to fail: `alerts::lagging_tables::a_rollback_to_the_same_rows_raises_nothing_on_an_update_that_tables_bear_out`.
