# U1. After a store was put back, the log forked, and a repair was silently lost

Found by the review of 1.0.0.

One embedder had seen position 3, and its peer marked 2 to 4 as lost. The first then took the repair, which succeeded, and the next version lacked all its rows.
`repair_at_an_embedder_that_lagged_is_lost.py` showed it.

An object of the log is named by its first position, and put-if-absent orders two writers only if both start from the same log. After the restore the lagging embedder's head lay inside its peer's
object `log/2`, so the name `log/4` was free, and no reader ever came to it. Reading the log again did not help, since that kept the old head.

An embedder no longer takes its memory for the store's word. After each put, and before it reads on from its head, it checks that the store still has the entry that it knows at the head
(`Log::confirm`). It compares the entry's ID and time, since a restore frees names for other contents. If they differ, it reads the log afresh, stores a mark for every hole, marks the positions up to its
old head, and takes the store's head for its own. All of that is in `updates/src/log/recovery.rs`.

The test is `an_embedder_whose_head_lies_within_a_loss_does_not_write_where_nobody_reads` in `updates`.

**Attacked.** An independent review ran random histories of two embedders with journals, under updates, erasures, retries, packs, restarts and repeated restores, and the witness with seed 7341 on `bank-store,member-store`, which was clean. No append went where nobody reads. What it found in the journals is under [R7](R7-restore-loses-updates.md).

**Cost.** Each append reads the object before it, which is one more call to the store. So does each thorough look at an idle log, every 2 s, or less often if that object is slow to read.

**The case.** It waits for a line in one embedder's log, though either may write it, and so it often tests nothing. An independent check made a copy that accepts either log. That fails on release 1.0.0, and held in three runs of three with the fix.

**Heirs.** `a_repair_at_an_embedder_that_had_read_only_part_of_the_loss_is_served` is this history.
