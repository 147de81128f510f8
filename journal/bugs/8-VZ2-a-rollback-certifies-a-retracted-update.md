# VZ2. A rollback certifies an update that its member has taken back (open)

A tester, a model, found it. 7.0.0 has it too.

**Trigger.** Payroll's update makes ten risky customers safe, and each gets a `replay`. Its next table contains that update's position, and has the risky rows again. Three other members then improve by update. A rollback shows no `replay`, and certifies ten approvals where the served version had none.

**Cause**, from reading. [VL4](8-VL4-a-rollback-certified-a-retracted-leap.md)'s rule, that others bear out only a row that its member stands by, covers seals alone. `Watch::judged` gives an old update the others' whole fall.

**To try.** Apply that rule to every row that is not its member's latest. Nothing has been tried.

**Test.** Expected to fail: `alerts::lagging_tables::a_rollback_shows_the_replay_of_an_update_that_a_later_table_took_back`.
