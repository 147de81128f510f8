# J1. A rollback past a risky table ended the replays that followed

**Trigger.** A customer is safe in version 1, risky in version 2's table and replayed in version 3. After a rollback to 1 and a refresh, the replay was certified.

**Cause.** Each version had its own history, and a run went on from the served one's.

**Fix.** Every version and run reads the latest run's checkpoint, and a rollback is given every standing alert before its switch. See [one rule for alerts](../one-rule-for-alerts.md).

**Cost.** A broken table's peaks outlast a rollback too, until `repair void-run`.

**Test.** `what_only_seals_raised_outlasts_a_rollback_until_the_risky_tables_run_is_voided`, whose predecessor asserted the opposite, and the planted flaw `CheckpointGoesWithTheVersion`.
