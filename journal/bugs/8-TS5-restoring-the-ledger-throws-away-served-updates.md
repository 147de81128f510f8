# TS5. Restoring only the ledger throws away the bank's sound entries

**Open.** A tester, a model, found it. The fix for X20 caused it, and 7.0.0 does not have it. It fails safe.

**Trigger.** The ledger alone is lost, and `repair restore-ledger` runs while one member's embedder is away. About 6 s later the gateways go back to that member's rows from before its served updates. Of 200 answers 199 changed, 66 from decline to approve, but all were degraded and referred. With no other fault, an added customer gets 503 for a moment.

**Cause.** Every restore sets a leap (`control/operator/restore.rs`), and the sequencer takes any leap for lost entries (`coordinator/sequencer/mod.rs`). It clears its replica, and logs, wrongly, that the bank's store has lost updates.

**What we would do.** Keep the leap, which stops a revision from being used twice, but write the stored entries' state as the first entry after it, unless some node remembers a later revision than the store has.

**Test.** None yet. It needs real processes: serve an update, stop that member's embedders, restore the ledger, and compare the answer.
