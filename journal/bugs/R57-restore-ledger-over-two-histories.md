# R57. Of two histories, `restore-ledger` took the one with more writes, and could lower the version

Found by an independent tester who followed `docs/recovery.md`.

**How it showed.** The bank's site was put back to version 1, and recovered to version 5. A backup at version 4 then turned up, and was copied into the store. `status` advised `restore-ledger`, which replaced the sound ledger with version 4, and scoring stopped.
In a second case seven runs had halted before the newer backup was copied in, and the command said that the ledger was not behind.

**Cause.** The store's copies of the record were ordered by their count of writes alone, which says nothing between two histories.

**Fix.** The command reads every copy, and keeps the record with the highest version, which may be the ledger's own. Writes decide only between equal versions. It numbers the result above every copy.
Nodes still go by the last copy alone, so if that is of the other history, the command writes the result to the store too.
It also deletes a head in the bank's own `chain/` that the result lacks, but only if that head belongs to a copy whose every version number is lower. The other members' heads are untouched.
`docs/recovery.md` now says how to copy a backup in, and what to do about a head that no copy accounts for.

**Tests.** The two tests in `training::old_ledger` whose names begin with `r57_` were seen to fail without the fix.

**Cost.** The command reads some twenty copies where it read one, and may write to the bank's store. Between the copying and the command, `status` still calls the ledger old, and a node that starts refuses it.

**Attacked.** An independent tester found one more cost: an older copy of the record that cannot be read stops the command, since it might have the higher version. The error now says what to do.
