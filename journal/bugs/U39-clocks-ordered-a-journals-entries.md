# U39. After several restores, a wrong clock let an older row undo a later change

Found by the independent review that found [U36](U36-a-clock-that-was-ahead-undid-an-erasure.md), in random histories of the log.

**How it showed.** An embedder took a row while its clock was ahead. The store was put back, and the other embedder took that customer's erasure. After another restore the erasure's journal had to move it, and when the first
journal came back, its row undid the erasure.

**Cause.** Positions give the order only among entries that have never been moved, and everything else was ranked by its time. A log's time also never fell, so one leap spoiled the times of all the entries that followed it.

**Fix.** Each entry has a version vector (`updates/src/order.rs`). It names the process that accepted the entry, the last position of each other process whose entries that one had seen, and the last position that it knew
to be lost and could not put back itself. An entry is newer than any that it knew of in one of those ways, wherever either stands now. The last way is sound because such a position was given out by the embedder's peer, whose journal
remembers it, or was heard by a gateway, which tells every embedder. So it is not given out again.

This replaced the rule of U36, the time that never fell, and the special case of [U38](U38-two-large-submissions-passed-for-one.md).

**What no fix removes.** Two entries can know nothing of each other, if the store was put back between them before any gateway or the second embedder had heard of the first. If one is still in the store, it counts as the newer, except against an erasure ([U41](U41-a-later-backup-undid-an-erasure.md)).
If both have been lost, only their own two clocks can say. For suppose that A's entry is dated 13:00 and B's 12:30, and that neither embedder runs again until 14:00. Either A's clock was right, or it was an hour ahead and A came first.
Both histories leave the same bytes on every disk, and they need opposite results. The same holds between a lost entry and a retry. Only a wait for a second node before each acknowledgement could prevent such a history,
and an embedder has to acknowledge while its peer and the gateways are away.

With three or more embedders, or a lost disk, one that hears from no gateway can give out a position that another knew to be lost. If the store has been put back twice, its entry then counts as the older.

**Tests.** In `clocks` in `updates`: `a_row_from_a_clock_that_was_ahead_undoes_nothing_after_two_restores_and_a_fork`, which was expected to fail, `a_leap_that_is_over_does_not_reorder_two_later_forks`,
`a_journal_keeps_the_order_of_many_processes_whose_clocks_run_backwards`, and `no_clock_matters_while_a_gateway_hears_of_every_position`, whose random histories set each clock wrong by up to five days at every step.
Of 2,000 such histories none failed, nor did 2,000 with true clocks and a gateway that seldom hears. A later search found one that does ([U44](U44-a-mark-takes-a-position-that-was-heard.md)).

**Cost.** An entry grows by about 12 bytes for each of the last 16 processes that have appended. Entries from before this change are still read, and are ranked by their times.

**Heirs.** `no_row_from_another_branch_undoes_an_erasure_whatever_the_clocks_say` is this history, and `the_invariants_hold_in_every_schedule` sets clocks wrong at random. Two rows that knew nothing of each other are [K15](6-K15-a-fast-clock-passed-an-erased-row.md).
