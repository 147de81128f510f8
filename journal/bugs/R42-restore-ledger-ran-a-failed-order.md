# R42. `restore-ledger` had the cluster carry out an order that had already failed

Found by an independent tester who followed `docs/recovery.md`.

**How it showed.** The ledger and the bank's store went back from version 3 to 2, and two attempts at `rollback` halted. The operator put a newer copy of the store back and ran `restore-ledger`, which said that version 3 was restored. Within 15 s the cluster had rolled back by itself.

**Cause.** The last order stays in the ledger, and counts as new while its number is above that of the record's last run. The repair replaced the record with one that had fewer runs.

**Fix.** Before it writes the record, the repair deletes an order whose number is above the restored record's last run. An approval or a cancellation of a run that the record has is kept.

**Test.** `r42_restoring_the_ledger_does_not_carry_out_an_order_that_has_failed`, in `training::old_ledger`, was seen to fail without the fix.

**Cost.** An order that no leader had taken up when the ledger went back must be given again. Its command has failed by then, with the advice to restore the ledger.
