# R58. A leader on the old ledger deleted the version that a backup had just brought back

Found while checking the fix of [R57](R57-restore-ledger-over-two-histories.md). It may be why a tester once got no version 15 s after `restore-ledger`.

**How it showed.** Seven runs halted on an old ledger, and a newer backup was copied in at once. `restore-ledger` restored version 2, but in two tries of five the gateways went on refusing, and their logs, where they were kept, said that the store had lost its bundle.

**Cause.** After each run, and when it takes over, a leader deletes what earlier runs left and its record does not keep. The old record did not keep the backup's run. With more writes than the backup, it did not look old either.

**Fix.** The leader deletes none of that while the store has a copy of the record with a higher version.

**Test.** `r58_a_leader_on_the_old_ledger_deletes_nothing_of_a_backup_with_a_higher_version`, in `training::old_ledger`, was seen to fail without the fix.

**What no fix removes.** A file that arrives before its record looks just like one that a failed run left. So `docs/recovery.md` says to stop the bank's coordinators and trainers for the copying. The backup still has whatever was deleted, and should be copied again. With those nodes stopped, the case held in three tries of three. With them running, and the copy made just as a run halts, it still failed in one of three.

**Cost.** The leader reads some twenty copies of the record after each run.
