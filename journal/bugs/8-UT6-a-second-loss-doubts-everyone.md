# UT6. A second loss before any new run doubts everyone (open)

**Found** by a tester, a model, in the fix for UC1. A run was lost with the bank's store and ledger. The bank rolled back, backed up, rolled back, and lost both again. 500 of 500 honest customers then had a `replay`, with a warning. 7.0.0 certifies real replays there.

**Likely cause.** `overlay/replica.rs` numbers the copy of a checkpoint only while it is the latest run's.

It has no test yet. A `refresh` after the first restore avoids it.
