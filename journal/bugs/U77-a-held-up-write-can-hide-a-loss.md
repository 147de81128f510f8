# U77. A write that is held up across a restore can hide a loss

An independent tester of the fix of [U47](U47-a-journals-mark-hid-a-loss.md) read this from the code, and a developer showed it on the log. **It is open, and no fix has been tried.**

**How it shows.** One embedder's write is held up, and its peer takes that position for an erasure, which is the last that the gateways hear of. The store is put back to just before it, the peer's disk is lost, and the write then lands.
The log is as long as the gateways expect, so nobody reports that the erasure is lost.

**Cause.** Gateways and the ledger remember how far a log has come, and not what stood there. The writer cannot tell either, since a gateway that names its position may have heard of it from a peer that read this very write.

**The fix to try.** Have the gateways remember the stamp of the entry at that position, and have an embedder that finds another there report a loss. That changes the pings and the floors.
It also needs a new kind of mark. A loss is now a range of positions that hold nothing, and here the position holds another entry, which may have been acknowledged and served.
A writer that reported a loss whenever a gateway had named its position first would be simpler, but a slow reply from the store would then be enough to make the member missing until a repair.

**Test.** `u77_a_write_that_is_held_up_across_a_restore_hides_no_loss`, in `updates`, is expected to fail.
