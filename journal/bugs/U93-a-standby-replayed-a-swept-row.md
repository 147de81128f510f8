# U93. A standby that replayed the log for a new version gave a returned customer a swept row

Found by an independent tester who attacked the fix of [U83](U83-a-standby-answered-from-a-swept-row.md).

**How it showed.** The members swept an erased customer's rows, and the bank added the customer again. The embedders that had swept were frozen, and a `refresh` was ordered.
The new version gave the certified approval from before the erasure, which `reasons` could not explain.

**Cause.** The fix of U83 guarded only the answer to an addition. A new version also replays the log, and the standby took the swept row from a segment that it still had in memory.

**Fix.** That of [U91](U91-a-restore-brought-back-erased-rows.md). An embedder passes over a row from before its customer's erasure, wherever it has found it.

**Test.** `a_standby_replays_no_row_that_its_peer_has_swept`, in `intake/returns.rs`, was seen to fail without the fix.

**Cost.** None beyond U91's.
