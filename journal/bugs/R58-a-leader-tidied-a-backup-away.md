# R58. A leader on the old ledger deleted the version that a backup had just brought back

Found while checking the fix of [R57](R57-restore-ledger-over-two-histories.md). It may be why a tester once got no version 15 s after `restore-ledger`.

**How it showed.** Seven runs halted on an old ledger, and a newer backup was copied in at once. `restore-ledger` restored version 2, but in two tries of five the gateways went on refusing, and their logs, where they were kept, said that the store had lost its bundle.

**Cause.** After each run, and when it takes over, a leader deletes what earlier runs left and its record does not keep. The old record did not keep the backup's run. With more writes than the backup, it did not look old either.

**Fix.** The leader deletes none of that while the store has a copy of the record with a higher version.

**Test.** `r58_a_leader_on_the_old_ledger_deletes_nothing_of_a_backup_with_a_higher_version`, in `training::old_ledger`, was seen to fail without the fix.

**What that left.** A file that arrives before its record looks just like one that a failed run left. With the nodes running, and a copy by hand made just as a run halts, the case still failed in one try of three.
We called that a limit, and were wrong: the copier can say that it is at work. `tribunal restore` [holds the store](../backups.md), so that no node deletes anything, and brings the records first.

**Cost.** The leader reads some twenty copies of the record after each run.
