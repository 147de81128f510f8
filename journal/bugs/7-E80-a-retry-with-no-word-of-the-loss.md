# E80. A retry that was stored before any word of the loss counted as new

**Trigger.** A store goes back. An embedder that nobody has told takes the retry of a lost submission. The retry undoes a later change, or passes for a row from after an erasure, and stays served after the repair.

**Cause.** The rule asked only whether two rows that it had were parted. It knew nothing of a batch that was parted from one that is still lost.

**Fix.** A row is withheld while its batch follows a lost one of which its writer had no sign (`index/blind.rs`), and `export new-customers` lists its customer. A write-off first has those customers served afresh, since they may have been served before the loss came to light. So does the loss's return, by a journal or a backup. [The options](../rows-taken-with-no-word-of-a-loss.md).

**Cost.** New rows from that time are withheld too, until they are sent again. No stored format changes. With no loss, the rule looks at two empty sets for each row that it judges.

**What remains.** Only positions show that a batch came after the lost ones, so a retry at an embedder whose clock is behind them may still count. And nothing is withheld before somebody names the loss.

**Tests.** `a_retry_that_is_stored_before_any_word_of_the_loss_brings_no_erased_row_back` and the two after it, and on real processes `a_retry_that_was_taken_with_no_word_of_a_loss_is_withheld_and_listed`. The seeded schedules no longer excuse such a retry once its loss is written off, and catch the flaw `BlindIsNew`.
