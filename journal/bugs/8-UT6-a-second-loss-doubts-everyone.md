# UT6. A second loss before any new run doubted everyone

A tester, a model, found it in the fix for UC1.

**Trigger.** A run was lost with the bank's store and ledger. The bank rolled back, backed up, rolled back, and lost both again. 500 of 500 honest customers then had a `replay`, with a warning. 7.0.0 certifies real replays there.

**Cause.** A rollback wrote its number on the copy of the latest run's checkpoint only if it could read that checkpoint. The lost run's was gone, so the copy kept its old number, and the rollbacks passed for runs of which nothing was known.

**Fix.** A served version numbers the copy of the latest run that is known, whether or not the store has that run.

**Cost.** None.

**Test.** `intake::alert_repairs::a_lost_run_is_given_back_after_a_second_loss_with_only_a_rollback_between`.
