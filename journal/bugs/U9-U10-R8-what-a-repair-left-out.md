# U9, U10 and R8. A repair gave up erasures, IDs and returns that only the store had held

Found by the review of 1.0.0.

Three bugs had one cause, which is that the log was the only copy. A repair gave up any erasure that the operator left out (U9, `repair_silently_gives_up_an_erasure.py`). The IDs went with the store, so a
retry was applied again and undid a later erasure (U10 and R5, `retry_after_a_repair_undoes_a_later_update.py`). And a table could not bring back a customer whose return was lost (R8,
`repair_without_files_erases_a_returned_customer.py`).

The journal of [R7](R7-restore-loses-updates.md) puts all three back with the entries. A journal that returns after a repair by hand appends what that left out.

If no journal has the entries, because every embedder's disk is gone too or the backup is older than they reach, there is no copy to restore from. The command then refuses until it is told `--give-up`, and says what that
gives up. Only a member other than the bank that leaves the loss to its table gives up nothing, and needs no option.

The tests are `an_erasure_that_nobody_has_collected_outlives_a_restore` in `intake/journals.rs`, and `a_journal_puts_back_what_was_lost_at_the_same_positions_and_under_the_same_ids` and
`a_journal_that_comes_back_after_a_repair_adds_what_the_repair_left_out` in `updates`.

**Attacked.** An independent review ran the three cases with the journals wiped, and all three failed, since the command then asked for nothing. The refusal closes U9 and R8
(`repair_without_journals_silently_gives_up_an_erasure.py`, `repair_without_files_or_journals_erases_a_returned_customer.py`), and `a_repair_needs_no_served_version` tests it.
U10 remained when no copy of the ID was left, and has [a fix of its own](U10-a-retry-whose-id-is-lost.md).

**The changed tests** were checked by an independent review. Those that gained `--give-up` destroy the journals first and keep every assertion, and `a_repair_needs_no_served_version` shows the refusal without the flag.

**Cost.** That of R7. A script that repairs by hand must add `--give-up`, and so did the tests that do.
