# U4. A restore silently lost an update that was durable but not yet served

Found by the review of 1.0.0.

A change was acknowledged, the embedders died, and the store was put back. Nobody reported a loss, and the position went to the next submission, so that a waiting `erase` reported success for a
customer who was still scored. `restore_hides_the_loss_of_the_last_acknowledged_update.py` and `erasure_is_reported_served_by_another_submission.py` showed it. R2 is the same bug.

Outside the store, only served positions were remembered, and `/v1/served` named a position and no submission.

Each embedder now syncs an entry to a journal on its own disk before it acknowledges it (`updates/src/journal.rs`). It starts by marking every position that the journal has reached and the store lacks,
and then puts the entries back, as [R7](R7-restore-loses-updates.md) describes. The journal remembers its highest position even when its entries have expired. If a peer has given the position to another
submission first, the journal shows that too, since it compares entries and not only heads. `/v1/served/N` takes the submission's ID, asks the store where that is, and answers 410 if it is nowhere.
`update` and `erase` send the ID.

The tests are `nothing_is_acknowledged_until_the_journal_has_it`, `a_journal_that_has_expired_or_is_damaged_still_shows_the_loss` and
`an_entry_whose_position_went_to_another_is_appended_again_and_replaces_nothing_newer` in `updates`, and the process tests in `intake/journals.rs`.

**Attacked.** An independent review ran random histories of two embedders with journals, under updates, erasures, retries, packs, restarts and repeated restores, and the witness with seed 7341 on `bank-store,member-store`, which was clean. It found that a returning journal could drop its own entries in silence, which is fixed under [R7](R7-restore-loses-updates.md). A bank that sends a false `floor` was only read: it can force a repair, as it could before, and destroys no entry.

**A false claim of a loss.** A gateway never lowers the end of a loss that a ping's reply has stated, so a thief of a member's key could keep that member missing until the gateways restarted.
It now believes no loss beyond the head in the same reply, which it bounds and tells back. A false claim is then passed as the log is served, or becomes a loss that one repair mends.
The test is `a_false_claim_of_a_loss_ends_with_the_lie`.

**Cost.** Each acknowledgement waits for one more sync, on the embedder's disk, and an embedder whose disk fails takes no submissions. Every embedder needs a disk that lasts, with about 512 MB of room.
It keeps 16 more bytes in memory for each entry of the log. `/v1/served` with an ID needs the store.
