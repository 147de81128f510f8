# R51. A retired embedder can stay among its peers for two hours

Found by an independent tester. The fix of R26 caused it.

**How it showed.** An embedder was moved while its member's store was away, or a backup from before the move was copied back. In the next outage of that store, 20 of 20 answers were `degraded` and named the member. No answer was wrong.

**Cause.** The embedder's object under `peers/` stays or comes back, and goes only once a peer has run for two hours without seeing it listed.

**Fix.** The member's store has a copy of the [one list of embedders](../one-list-of-embedders.md), and takes the leave from any other copy. A leave names one process, so a restored one cannot hide an embedder that has come back, as in [R41](R41-a-restored-leave-deleted-a-live-embedder.md).

**Test.** `a_leave_outlasts_a_restore_of_the_members_store`, in `serving/leaves.rs`.
