# E80. A retry that a slow clock had numbered below the loss counted as new

Known from [7.0.0](7-E80-a-retry-with-no-word-of-the-loss.md), whose changelog said that a retry cannot undo an update, while its limits said that it can.

**Cause.** Only positions showed that a batch came after a lost one.

**Fix.** The cursor that names the loss was signed before the restore, and so lacks every batch written since, whatever the clocks say. 7.0.0 [rejected that evidence](../rows-taken-with-no-word-of-a-loss.md), since later cursors have both. Now the embedder that is shown it writes a note, `Blind`, so every reader reaches the same verdict. The rows are withheld, listed and served afresh as the others are.

**Test.** `a_retry_that_a_slow_clock_has_numbered_below_the_loss_is_withheld_too`. It was not tried on real processes.

**Cost.** A new kind of note, which 7.0.0 cannot read. A batch whose put was still under way when a later one was stored and lost looks just the same, so its rows are now withheld too. The schedules' oracle had to allow that. With no gap, each look only discards the cursors that it was shown.

**What no fix can do.** Until some node names the loss, the embedder holds just what it would if the lost submission had never been sent, and must take the retry as it would a new one. If the nodes that knew are all gone, that lasts. A retry with a slow clock also still counts if it is stored after that cursor has been held against the log, by a peer that is never shown it.

**O21** has the same ground. If a restore removes every trace of a first attempt, nothing holds its position. An attempt that was acknowledged is the case above. One that was not overlaps every change that was sent before its retry, so either order keeps the promise.
