# R51. A retired embedder can stay among its peers for two hours

Found by an independent tester. The fix of R26 caused it. **It is open.**

**How it showed.** An embedder was moved while its member's store was away, or a backup from before the move was copied back. In the next outage of that store, 20 of 20 answers were `degraded` and named the member. No answer was wrong.

**Cause.** The embedder's object under `peers/` stays or comes back, and goes only once a peer has run for two hours without seeing it listed.

**Why it is not fixed.** The only other evidence of the leave is in the ledger, and that may be a restored leave of an embedder that has since come back. Trusting one caused [R41](R41-a-restored-leave-deleted-a-live-embedder.md), which gave wrong answers.
No fix was built. R26's stays, since that bug certified replaced rows. The runbook says how a member clears the object.

**Test.** `r51_a_retired_embedder_stays_among_its_peers`, among the known issues, is expected to fail.
