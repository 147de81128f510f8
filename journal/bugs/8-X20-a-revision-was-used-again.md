# X20. After a restore, one revision had two sets of answers

**Found** by a tester, a model, in 7.0.0. Everything had come back from backups, on empty disks.

**Cause.** Revisions and runs skipped ahead only past what some node remembered, and then by a fixed amount.

**Fix.** `restore-ledger` writes a leap into the record, of up to 1,000,000,000 revisions and 20,000 runs. Its length is random, since one backup may be restored twice. A leader that hears of forgotten revisions or runs leaps likewise. The clock would give rising numbers, but no promise may rest on one.

**What still passes.** Two leaps from one backup may land close together: with 100,000 revisions in the lost history, about once in 5,000 times, and with 10 runs about once in 1,000. A version's own number is still used again if nobody remembers it.

**Cost.** Runs and revisions get larger numbers. At first the coordinator also collected all updates again after any `restore-ledger`, which was [TS5](8-TS5-restoring-the-ledger-throws-away-served-updates.md).

**Test.** `backups_of_losses::each_restore_of_everything_from_one_backup_gives_out_other_revisions_and_runs`.
