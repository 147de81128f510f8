# U28. A sound backup that was copied back under running embedders was ignored, and deleted

Found by an independent tester of the operator's tools.

**How it showed.** The bank's store was emptied, and its backup was copied in with the nodes up, as the runbook allows. An erasure that was nine days old, and so in no journal, stayed lost although the backup had it.
After the repair that `/v1/lost` asked for, the customer was scored again.

**Cause.** Within seconds an embedder marked every position as lost, put back what its journal had, and wrote that as one pack. A wider pack replaced any narrower one, and every loose segment below its mark, even where
it only said that their positions were lost. So readers passed over the backup's objects, and tidying deleted them.

**Fix.** An object that has a position which the log says is lost is a *stray* (`updates/src/strays.rs`), and is not tidied away. An embedder looks for strays at each inspection, and treats their entries like those of its journal.
They go back to their own positions, or are appended again if a repair by hand has come first.

An embedder that had missed a restore could write an object inside a loss, where it would pass for a stray. So every append now checks the head before it writes, as those with an ID already did.

**What is left.** An embedder that is paused between that check and its write, across a restore, can still leave an object inside a loss. If no journal has that position, the object is taken for the lost one. A test in `updates/src/tests/known_issues.rs` shows it, and is expected to fail.

**Test.** `a_backup_that_is_copied_into_an_emptied_store_under_a_running_embedder_is_used`, in `updates`.

**Cost.** Tidying makes one more listing, and an append with no ID two more calls. An embedder holds all the strays in memory while it puts them back, and writes them as one pack.
