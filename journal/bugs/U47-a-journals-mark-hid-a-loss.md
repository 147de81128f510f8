# U47. A journal's mark took the position of a lost update, and hid that loss

Found by a developer who was looking for the cause of [U44](U44-a-mark-takes-a-position-that-was-heard.md).

**How it showed.** One embedder was down while the other took an erasure. The store was put back, and the second embedder's disk was lost. The first put back all that its journal had, and no loss was reported, although a gateway had heard of the erasure.

**Cause.** An embedder appended the mark of its recovery at once, before any gateway had told it how far the log had come. The mark took the erasure's position, so the log was as long as the gateways expected.

**Fix.** The mark waits for a gateway's word, and comes after the mark of whatever else is lost. An embedder may now stop before it writes the mark, so nothing that matters rests on it:
each entry that is put back says so itself, and a peer sees from the packs that a loss has been filled.

**Tests.** In `restores` in `updates`, `a_journal_that_lacks_the_last_lost_entry_does_not_hide_that_loss`. `an_embedder_notices_what_a_peer_has_put_back_and_never_marked` guards what the mark used to ensure.

**Cost.** An entry has one more field. While a loss is open, an idle embedder reads one more object every two seconds. If an embedder stops before it has heard from a gateway, `/v1/lost` does not say what it had put back.

**Heirs.** `a_journal_that_recovers_before_it_has_heard_of_a_later_row_hides_neither_its_loss_nor_its_order`, and `no_note_submission_or_repair_hides_a_loss_that_the_embedder_has_yet_to_hear_of`.
