# R7. A store that was put back lost acknowledged updates, which someone had to hand in again

Every restore of a store lost the updates since its backup, although it touched no embedder's disk. The log was the only copy.

The journal of [U4](U4-unserved-update-lost-in-silence.md) keeps whole entries, both those that its embedder takes and those that it reads, for 7 days or 512 MB. An embedder that finds a loss packs the log,
and writes the pack again with the lost entries in their own positions. A pack's name says how many of its positions are lost, and of two packs with one range, the one with fewer replaces the other.
So two journals that each have a part can mend one after the other, and no reader of the log had to change. A last mark tells the other embedders to read the log again.

We chose that over appending the entries anew. Positions and IDs stay what clients were told, a version that had the entries takes nothing twice, a table's stated position stays true, and a
waiting version has all the rows when it reaches its floor. Only an entry whose position has gone to another submission, or has been passed over by a repair, is appended again, under the rule of
[U8](U8-repair-overwrites-newer-rows.md).

The tests are `a_journal_puts_back_what_was_lost_at_the_same_positions_and_under_the_same_ids`, `journals_that_each_have_a_part_of_a_loss_put_back_all_of_it` and
`a_journal_that_comes_back_after_a_repair_adds_what_the_repair_left_out` in `updates`, and the process tests in `intake/journals.rs`. The tests of the repair by hand now delete the journals too.

**Cost.** Raw rows stay on the embedders' disks for up to 15 days. The log has two new kinds of mark, and a longer name for a pack with a loss in it. An earlier release reports those as damaged or lost,
so upgrade all of a member's nodes before its store is restored. A pack in which an earlier release marked a loss is not mended.
