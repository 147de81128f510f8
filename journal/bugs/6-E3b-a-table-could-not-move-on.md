# A table could not move on from an update that it had once had (E3b)

**Found by** the lead developer (a model), from an older case of N2. The fix for E3 caused it.

**How it showed.** Payroll's table stated no position. One night's export had an update's row, and the next had a row that the customer never had before. Release 5.0.0 served that row. Now the night halted.

**Cause.** Every row that differed from its customer's latest update counted as in doubt, since nothing said which rows that update had replaced.

**Fix.** `tables/moved_on.rs` has the rule. A differing row passes if some table was proved to have the update, and the row goes back to none that the customer had before it, in a signed table or in an earlier update. It goes back if it equals such a row, or undoes some of what the update changed and keeps none of it. The second half is for columns such as "days since", which move in a stale export too. No row counts as a row of nulls, and no date is read.

The earlier rows are read from the archive that serves reasons, and from the log's dead rows. Tonight's row is binned with each earlier table's own bins, so a training changes nothing. Nor does a rollback, since every signed table counts.

We weighed noting digests of the replaced rows at the first proof, and did not build it. By then the earlier files are gone, so every ordinary night would read the archive. The notes would need their bins and their own erasure, and would still lack what had expired before them.

**What still halts,** as it did before this fix, until the table states its position:

- Every row that moves on, once any version has expired (`keep_versions`, and then `explain_days`, so about three months), since the log may have thinned rows with no trace. **So the regression is mended only until then.**
- One whose update is lacked by a table that was accepted and never signed for, as when another member halted that night.
- A customer who was ever erased, or on whose row a run halted before their update was proved. `tables/doubted` keeps 32 bits of the hash of those IDs, and no cells.
- A customer who was off an earlier roster, and whose row in that table has gone with its version.
- Lost readings, a lost or damaged table, bins that cannot read tonight's table or an update, and a log of which 5.0.0 has dropped rows.
- A true return to an earlier row, or to one in the same bins. Nothing tells that from a stale export.

Heeding only the rows that are still kept would end the first two, and would let a stale export with a forgotten row discard an update. We chose the halt.

**What can still pass wrongly.** A stale export passes only if it has every update that no table was yet proved to have, and each of its stale rows is one that the rule does not know, and that goes back to no known one. That is:

- A row, or an absence, that the source had between two exports and never sent as an update.
- A row that was only in a table on which a run halted for another reason, or halted after that customer's update had been proved.
- A row of an unsigned or lost table whose reading, or whose note in `tables/doubted`, the store has also lost without trace.
- A row that was only in a table which wrongly stated that it had the update.
- An earlier row in which a column that moves by itself has reached the update's bin, so that it seems to keep part of the update.

**Test.** `intake::moving_on`, on real processes, was seen to fail without the fix. `tables::tests::moving_on` has seeded nights with stale exports. The schedules in `schedules/` have no cells to compare, so they are unchanged.

**Cost.** None on a night when no row differs. Otherwise the trainer reads the log again, the shards and patches that have those customers, and tonight's table once more for each set of bins. It does so on every night with a changed table, while any row differs.
