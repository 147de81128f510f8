# E3b. A table could not move on from an update that it had once had

**Found by** an older case, which [E3's fix](6-E3-a-stale-export-discarded-updates.md) broke.

**How it showed.** Payroll states no position. One export has an update's row, and a later one has a new row for that customer. Release 5.0.0 served it. The night now halted until payroll stated its position.

**Cause.** Every row that differed from its customer's latest update counted as in doubt, since nothing said which rows that update had replaced.

**Fix.** `tables/moved_on.rs` has the rule. A row passes if an earlier table was proved to have the update, and each cell in which it differs from the update is shown to differ from that cell in every row that the customer had until then. The row is compared with the update as parsed, and with each earlier row by bins. Another bin shows a difference. The same bin, a column that the bins lack and a row that is gone show nothing, so they halt the run. The earlier rows come from the archive that serves reasons, and from the log's dead rows.

**What failed.** The first fix (9d1c3c90, undone in 858ca72b) asked whether a row could be shown to go *back*, so whatever it could not see passed. A tester (a model) of the fixes had it discard acknowledged rows in two ways:

- The update had stayed within one of the old table's bins, and another cell had moved. Halting if the update is binned like the former row would not do, since the update may have moved that other cell too. The rule now goes cell by cell.
- The export had an earlier line of the same NDJSON submission. Stored rows now say that their submission had no such line. Those of a grader, or of a release before 6.0.0, do not, and so halt.

It also took the bank's rows that were off the roster for nulls. They now count as unknown.

The second fix assumed that it had seen every table unless a note of a refusal said otherwise. Another tester (a model) had it discard 60 of 60 acknowledged rows in four ways. The stale values had been in:

- an export whose run halted on a bad cell or a repeated ID, before the note was written;
- the history;
- a version that a restore took away, together with its reading;
- a version whose IDs matched only once `id_form` was added.

So the notes of refusals are gone, and `archive/openings.rs` turns the rule round. Each run notes which files it opens and how it reads them, before it reads their rows. A row moves on only if every earlier run number has a signed table, and every run has exactly one such note, with tonight's way of reading and no history.

**Test.** `a_table_may_move_on_from_an_update_that_an_earlier_one_had` failed before. `tables::tests::moving_on` has each kind of doubt, and seeded nights. `intake::moving_on` runs on real processes. Its four `nor_to_a_row_*` tests are the second tester's ways, and `archive::openings` has each way in which a run is not accounted for. The older case, those of E3 and T19, and the testers' scripts hold.

**Cost.** One small object a run, and no more on a night when no row differs. Otherwise the trainer reads the log again, those customers' rows in every signed table, and tonight's table once more, and again for each set of bins.

**What can pass wrongly, and why no rule can stop it.** Let the source have 0.2, which a run reads, then 2.5, which nothing shows, and then -0.1, which is sent and exported. A stale replica then exports 2.5. Every byte that the member's nodes have seen is as in the older case, where 2.5 came last and must be served. So a stale value that no table or update showed before the proof passes, as any did in 5.0.0. E3's fix alone halted on both. Only a stated position tells them apart. `nor_go_back_to_a_value_that_was_never_shown` is expected to fail.

**What still halts** until the table states its position, as it did before this fix:

- Every row that moves on, once any version has expired. Its rows are then deleted, as promised, and a stale export may have them. Any customer may yet be updated, so remembering enough would mean keeping every bin that every customer ever had.
- Every row that moves on, once any run is not accounted for: one that halted or was cancelled, a rollback, one that a restore took away, one that had a history, read the table in another way or began again on other files, and any of a release before 6.0.0.
- A cell that returns to an earlier bin. In a wide table some cell usually does.
- A row that is absent, or whose update was a withdrawal.
- A customer who was ever erased, or whom an earlier roster of the bank's own table lacked.

**Heirs.** [The rule was removed](7-E3b-no-row-moves-on.md). `an_export_that_differs_from_an_update_must_state_its_position` shows that no row moves on.
