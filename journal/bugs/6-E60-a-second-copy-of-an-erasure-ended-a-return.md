# E60. A second copy of an erasure ended a return

**Found by** a developer (a model), following a lead from a tester (a model) who saw one erasure get two positions.

**The two positions end no return.** Both copies have one name, and so begin one life. A row that is sent after either was acknowledged finds the other's claim or batch, and is numbered above both. The later position stays: with the first, a row that was served between a crash and the retry would be withheld and listed, and not ended.

**How it showed.** The names could differ, though. An erasure's put was held up, a loss was noticed or given up, and the retry and a return were acknowledged. When the first put landed, the return was withheld. This was shown on the real log with a pretend store, and not on separate processes.

**Cause.** [U40's fix](6-U40-a-late-journal-erased-a-return-again.md) puts the batches that are known to be lost into the name, and two attempts need not know of the same ones.

**Fix.** An erasure's [claim](../claims-of-ids.md) has those batches, and other attempts take them over, as rows take over a position.

**Tests.** `a_second_copy_of_an_erasure_ends_no_return_whatever_loss_each_attempt_knew_of` and `a_return_follows_both_positions_of_an_erasure_that_was_sent_twice_at_once`.

**Cost.** An erasure's claim has one more field, and one without it binds no name. If a restore removes the claim of an attempt whose put lands later, the names can still differ, and the return is withheld and listed.
