# U77. A write that is held up across a restore can hide a loss

An independent tester of the fix of [U47](U47-a-journals-mark-hid-a-loss.md) read this from the code, and a developer showed it on the log. One fix was tried on the old log, and failed.

**How it shows.** One embedder's write is held up, and its peer takes that position for an erasure, which is the last that the gateways hear of. The store is put back to just before it, the peer's disk is lost, and the write then lands.
The log is as long as the gateways expect, so nobody reports that the erasure is lost.

**Cause.** Gateways and the ledger remember how far a log has come, and not what stood there. The writer cannot tell either, since a gateway that names its position may have heard of it from a peer that read this very write.

**No fix is possible with positions alone.** Take a second history, with no restore, in which the write lands at once, the peer reads it and tells the gateways, and only the store's reply is slow.
The store, the writer's disk and all that the gateways remember are then the same as above, and nothing is lost. So any rule either misses the loss, or makes a member missing until a repair because of one slow reply.

**What was tried.** The gateways would have to remember the stamp of the entry as well. A prototype gave the log that stamp. If another entry stood at the position, it marked the next free position as lost, since the true one holds an entry that may have been acknowledged.
That did report the loss, but two further tests showed it to be worse than the bug:

- A repair outranks everything up to the lost position. So the lost row, handed in again, replaced a newer one that had been acknowledged between the two positions.
- If the peer's disk had survived, its journal appended the entry again, but the loss stayed open, since no journal has anything for that position. At the bank that stops a gateway's scoring until a repair by hand, where today the log mends itself.

A sound fix needs a new kind of loss, for a position that holds another entry, which repairs, tables and journals must all understand. It also needs the stamp in the pings, the floors and the ledger, or a gateway's restart would forget it. That was not built.

**Fix.** The log is now made of [streams of batches](../streams-of-batches.md). The held-up write has a name that only its own process makes, and gateways remember names, so the peer's batch is still missed.

**Test.** `a_write_that_is_held_up_across_a_restore_hides_no_loss`, in `updates`. `late_puts`, in `cluster`, holds such a write up in an S3 server.
