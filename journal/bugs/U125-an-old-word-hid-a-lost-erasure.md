# U125. An old word from the bank let a recovery take a lost erasure's position

Found by an independent tester of the fix of [U113](U113-a-repair-with-no-gateway-hid-a-loss.md).

**How it showed.** One of the bank's embedders was paused and cut off while its peer served an erasure. The store was put back, and the peer's disk was lost. The first embedder resumed, put back an earlier update, and gave the mark of that recovery the erasure's position.
Once the network healed, the erased customer was scored, and `status` said nothing.

**Cause.** The waits of [U47](U47-a-journals-mark-hid-a-loss.md), [U76](U76-a-moved-entry-hid-a-loss.md) and U113 asked only whether the bank had ever spoken to the process.

**Fix.** A word now lasts for two seconds, and each ping that names the served version, or question from a coordinator, renews it. After a silence the first half second of calls does not count, since those may have waited in a socket.
While the word is old, a recovery puts entries back in their places and appends nothing. If it has something left to append and no loss is open, the embedder also refuses submissions and repairs, and says what to start.

**Tests.** `restores::u125_an_old_word_from_the_bank_hides_no_loss`, in `updates`, and the script `u125_an_old_word_hides_a_lost_erasure`, which runs only with `--ignored`.

**Cost.** After a restore, an embedder that the bank cannot reach takes nothing until it can, much as if it had been restarted. `POST /v1/lost` waits up to three seconds for a word that has lapsed. No format changes.

**Attacked.** An independent tester got past it, which is [U128](U128-a-cut-off-gateway-renews-an-old-word.md).

**What else is left.** This is by reading, and no test shows it. While a loss is open, a submission still goes ahead without a word, as in U113. A cut-off embedder that has read nothing beyond the backup cannot see the restore, so a submission that it takes can get a lost position.
The rule also rests on time, so it misses a cut, an erasure and a restore that all fall within two seconds.

**Since 5.0.0** the log is made of [streams of batches](../streams-of-batches.md), and the test is `intake::hidden_losses::an_embedder_that_was_cut_off_hides_no_lost_erasure`.
