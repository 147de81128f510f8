# U9, U10 and R8. A repair gave up erasures, IDs and returns that only the store had held

Three bugs had one cause, which is that the log was the only copy. A repair gave up any erasure that the operator left out (U9, `repair_silently_gives_up_an_erasure.py`). The IDs went with the store, so a
retry was applied again and undid a later erasure (U10 and R5, `retry_after_a_repair_undoes_a_later_update.py`). And a table could not bring back a customer whose return was lost (R8,
`repair_without_files_erases_a_returned_customer.py`).

The journal of [R7](R7-restore-loses-updates.md) puts all three back with the entries. A journal that returns after a repair by hand appends what that left out.

If no journal has the entries, because every embedder's disk is gone too or the backup is older than they reach, there is no copy to restore from. The command then says that what was left out is given up,
and that a table makes up for neither an erasure nor a return. We did not make it refuse without a further option, since the repair that brings scoring back ([U6](U6-repair-never-ends.md)) is that very call.

The tests are `an_erasure_that_nobody_has_collected_outlives_a_restore` in `intake/journals.rs`, and `a_journal_puts_back_what_was_lost_at_the_same_positions_and_under_the_same_ids` and
`a_journal_that_comes_back_after_a_repair_adds_what_the_repair_left_out` in `updates`.

**Cost.** That of R7.
