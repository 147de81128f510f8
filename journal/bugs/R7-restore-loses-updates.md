# R7. A store that was put back lost acknowledged updates, which someone had to hand in again

Found by the review of 1.0.0.

Every restore of a store lost the updates since its backup, although it touched no embedder's disk. The log was the only copy.

The journal of [U4](U4-unserved-update-lost-in-silence.md) keeps whole entries, both those that its embedder takes and those that it reads, for 7 days or 512 MB. An embedder that finds a loss packs the log,
and writes the pack again with the lost entries in their own positions. A pack's name says how many of its positions are lost, and of two packs with one range, the one with fewer replaces the other.
So two journals that each have a part can mend one after the other, and no reader of the log had to change. A last mark tells the other embedders to read the log again.

We chose that over appending the entries anew. Positions and IDs stay what clients were told, a version that had the entries takes nothing twice, a table's stated position stays true, and a
waiting version has all the rows when it reaches its floor. Only an entry whose position has gone to another submission, or has been passed over by a repair, is appended again, under the rule of
[U8](U8-repair-overwrites-newer-rows.md).

The tests are `a_journal_puts_back_what_was_lost_at_the_same_positions_and_under_the_same_ids`, `journals_that_each_have_a_part_of_a_loss_put_back_all_of_it` and
`a_journal_that_comes_back_after_a_repair_adds_what_the_repair_left_out` in `updates`, and the process tests in `intake/journals.rs`. The tests of the repair by hand now delete the journals too.

**Attacked.** An independent review broke this in six ways, with tests of the log and random histories of two embedders. The first form of the fix lost or undid an acknowledged change in 7 of 300 histories.

- An entry that was appended again gave way to anything at a later position. But a peer's journal, a repair by hand and a retry all put *older* rows there, so an erasure or a newer row was dropped in silence.
  One restore and two sound embedders were enough, if one lagged and its mark took the other's last position. Such entries now say where they came from, and `log/rivals.rs` ranks them by that.
- Entries went back in place under an older row that stood later. They are now appended again.
- A retry that was taken while its journal was away undid what had followed it. When the journal returns, the newer entries are now appended again.
- A position that a journal had vacated looked swept to a journal with another fork's entry there. It now holds a blank entry.
- A journal that came back after a sweep put its old rows over newer tables. It now leaves out the rows that a later table contains.
- An embedder with a full disk did not finish a recovery. By reading, a running one also stored a new mark at every attempt. It now finishes, and goes on following.

The tests in `tests/restores.rs` from `a_journal_that_comes_back_is_not_outranked_by_the_older_rows_of_a_repair` on show these. Five of them, and six of the seeds, were seen to fail on the first form.
Of 1,800 histories, 3 still failed. In each, a retry reached an embedder that had never seen its ID while the one journal that had it was away, and the store was restored more than once.
So did 1 of 1,000 more that also had sweeps, and journals that came back empty, old or torn. The witness was clean on the new form too, with seed 7342.
That became [U23](U23-a-retry-while-its-journal-is-away.md).

**Attacked again.** A later review added leaps of the clock, and broke the ranking ([U36](U36-a-clock-that-was-ahead-undid-an-erasure.md)), the journal's term ([U37](U37-a-leap-of-the-clock-emptied-the-journals.md)) and the stamps ([U38](U38-two-large-submissions-passed-for-one.md)). Without leaps or retries, 2,000 random histories
with more restores and stops than before all held. With retries, 2 of 1,000 failed.

**Cost.** Raw rows stay on the embedders' disks for up to 15 days. The log has two new kinds of mark, and a longer name for a pack with a loss in it. An earlier release reports those as damaged or lost,
so upgrade all of a member's nodes before its store is restored. A pack in which an earlier release marked a loss is not mended.
An entry of a repair has a new field, which an earlier release reports as damage too. A recovery reads the log's indexes once more. [U39](U39-clocks-ordered-a-journals-entries.md) says how entries are ranked now.

**Heirs.** `a_journal_puts_back_what_was_lost_under_the_same_names_positions_and_ids` has one journal, and `every_order_of_late_journals_gives_every_table_the_same_erasures_and_returns` has several that each hold a part, before and after a repair. `the_invariants_hold_in_every_schedule` has taken the place of the random histories.
