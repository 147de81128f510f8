# U8. The repair brought erased customers back, and overwrote newer rows

Found by the review of 1.0.0.

During `repair lost-updates monday.csv --erase C`, Monday's row added the customer again until the erasures went in last. And if the member's feed had gone on, the repair took newer rows back.
`repair_brings_an_erased_customer_back.py` and `repair_overwrites_what_was_acknowledged_after_the_loss.py` showed it.

The command sent its files as ordinary updates, to the end of the log.

A repair's row now never replaces anything that the log has after the loss. The command marks its submissions with the header `Repair-After`, and the log leaves such customers out while it drafts the object,
so that a peer's append cannot come between. The command reads every file first, and sends the erasures, and then the files from the newest to the oldest. It can therefore be run again.

The tests are `a_repair_replaces_nothing_that_came_after_the_loss` in `updates`, and `a_repair_by_hand_undoes_nothing_that_is_newer` in `intake/journals.rs`.

**Attacked.** An independent review broke the rule from the other side, in a test of the log: a repair's old row counted as newer than the erasure in a journal that came back later. That is fixed under [R7](R7-restore-loses-updates.md).

**Cost.** The command holds all its files in memory. The intake has one more header.
