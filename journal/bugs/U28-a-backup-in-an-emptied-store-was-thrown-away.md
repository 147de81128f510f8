# U28. A sound backup that was copied back under running embedders was ignored, and deleted

Found by an independent tester of the operator's tools.

**How it showed.** The bank's store was emptied, and its backup was copied in with the nodes up, as the runbook allows. An erasure that was nine days old, and so in no journal, stayed lost although the backup had it.
After the repair that `/v1/lost` asked for, the customer was scored again.

**Cause.** Within seconds an embedder marked every position as lost, put back what its journal had, and wrote that as one pack. A wider pack replaced any narrower one, and every loose segment below its mark, even where
it only said that their positions were lost. So readers passed over the backup's objects, and tidying deleted them.

**Fix.** An object that has a position which the log says is lost is a *stray* (`updates/src/strays.rs`), and is not tidied away. An embedder looks for strays at each inspection, and treats their entries like those of its journal.
They go back to their own positions, or are appended again if a repair by hand has come first.

An embedder that had missed a restore could write an object inside a loss, where it would pass for a stray. So every append now checks the head before it writes, as those with an ID already did.

**A second fix.** An embedder that was paused between that check and its write could still leave an object inside a loss. If no journal had that position, the object was taken for the lost one, and the loss was no longer reported.
Such an object has the same bytes as a backup's, so a loose stray now ends a loss only if something shows that it was once part of the log. Each group commit names the entry before it, and an embedder remembers the head that it knew.
Nothing is ever appended after a late write, so nothing vouches for one. A pack needs no proof, since only what was read as the log is packed.

A stray without proof is kept, and its positions stay lost. After the repair it is appended again, less the customers of whom the log has something newer, in case it was acknowledged.

**Tests.** In `updates`, `a_backup_that_is_copied_into_an_emptied_store_under_a_running_embedder_is_used`, and for the second fix those in `tests/strays.rs`.

**Cost.** Tidying makes one more listing, and an append with no ID two more calls. An embedder holds all the strays in memory while it puts them back, and writes them as one pack.
An entry has one more field. If embedders start on new disks before a backup has been copied in, its last group commit may be reported as lost, and then needs a repair by hand.

**Attacked.** It held in an independent tester's four runs, of which one reached the new path.

**Heirs.** `a_backup_that_is_copied_into_an_emptied_store_under_a_running_embedder_is_used` has been written again for the log of batches. A late write now has a name of its own, and cannot pass for a lost one: `a_write_that_is_held_up_across_a_restore_hides_no_loss`.
