# R3. The repair with no files freed versions that lacked the lost rows

Found by the review of 1.0.0.

A member's store lost an update and the served version. It exported its table afresh and repaired with no files. A run that had already sealed the old table was then served, and so was a later rollback,
both on the replaced row and with nobody missing. `repair_without_files_serves_a_version_that_lacks_the_rows.py` showed it.

The repair's mark let every version pass the loss, although the rows were only in the new table.

While a journal survives, the rows are simply put back ([R7](R7-restore-loses-updates.md)). Otherwise a repair that hands in nothing, or is given `--in-table`, writes another kind of mark. It closes the loss,
but a version that starts before the loss still stops there. The embedder tells the coordinator that this is final, and the run halts with the position that the table must state. A rollback does without
the member, or halts if that is the bank. If a journal comes back later, it fills the loss, and those versions pass again.

A repair at the bank that lists erasures, and has neither files nor `--in-table`, is taken to mean that only erasures were lost.

The tests are `a_repair_with_no_files_frees_no_version_that_lacks_the_rows` in `intake/journals.rs`, and `a_loss_that_is_left_to_a_table_is_not_passable_until_a_journal_puts_it_back` in `updates`.

**Attacked.** An independent review only read this. A member that claims falsely to be barred halts a training that it could stop anyway, and cannot halt a rollback alone. The copy of the case that wipes the journals differs in nothing else, and is as strict.

**Cost.** After such a repair, earlier versions cannot have that member again. There is one more kind of mark, one more field in the reply to the coordinator, and one more option.
