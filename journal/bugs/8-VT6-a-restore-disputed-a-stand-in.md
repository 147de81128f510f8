# VT6. A restore under running nodes failed on a sound backup

**Found** by a tester, a model. The bank's store was emptied, the nodes started, and `restore` exited 1: two copies of `models/weights/1-…` differed. 7.0.0 passed, but kept the wrong copy.

**Cause.** A coordinator files each kept version's `Origin` if the store has none. With the run's answers lost, it says that the weights have learned from nobody who is held out today. The restore took that stand-in for a rival of the true note.

**Fix.** The judge of backups ranks such a stand-in below any other whole note, so the snapshot's replaces it. That covers the note of a candidate that is set aside too. Filing nothing was the other way, but a version whose answers are lost for good could then never be gone back to.

**Elsewhere.** The bank's store and a member's were emptied, with and without a restart, after updates, refreshes and a rollback, and again with a refresh tried before the restore. Of all that nodes wrote there, only these notes had other bytes under a name that the store had had.

**Test.** `backups_of_losses::a_restore_replaces_what_nodes_have_filed_in_an_emptied_store`.
