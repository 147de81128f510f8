# U125. An old word from the bank let a recovery take a lost erasure's position

Found by an independent tester of the fix of [U113](U113-a-repair-with-no-gateway-hid-a-loss.md). **It is open. No fix has been tried yet.**

**How it showed.** One of the bank's embedders was paused and cut off while its peer served an erasure. The store was put back, and the peer's disk was lost. The first embedder resumed, put back an earlier update, and gave the mark of that recovery the erasure's position.
Once the network healed, the erased customer was scored, and `status` said nothing.

**Cause.** The waits of [U47](U47-a-journals-mark-hid-a-loss.md), [U76](U76-a-moved-entry-hid-a-loss.md) and U113 asked only whether the bank had ever spoken to the process.

**Test.** `u125_an_old_word_hides_a_lost_erasure`, among the known issues, is expected to fail.
