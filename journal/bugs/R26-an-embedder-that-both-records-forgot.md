# R26. A new gateway does not allow for an embedder that the ledger and the bank's store have both forgotten

Found by a developer, who checked whether the stated limit of [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md) is one. It is not. **It is open. Two fixes have been worked through on paper, and neither has been built.**

**How it shows.** An embedder is cut off from the bank, and both of the bank's records are lost, or put back to before it enlisted. Its peer loses the member's store. A gateway that starts afterwards takes that peer's word for the member's,
although the first embedder may go on taking updates for an hour.

**Cause.** Only the bank records which embedders there are.

**The fix to try.** An embedder writes its stay to its member's store before it takes an update. Its peers read those with the log, and name them in their replies, so a gateway knows whose word it lacks.
The stay of one that dies for good must end too, or every later outage of that store makes the member missing.

**Why that is not enough.** Suppose that the peer has lost the store, and is cut off from the bank, before the other embedder first starts. Once both records are lost, every node that a new gateway can reach holds just what it would if that embedder had never existed.
In that other case the member must stay present, since an outage of its store alone may not make it missing. The two differ only if a new embedder takes no update until its peers have heard of it, and then one dead peer stops the member's updates.
So no fix is complete within the other promises. The usual case, in which the peer once knew of the embedder, can still be closed.

**A second fix to try.** The reply to `Enlist` names the member's other open stays. An embedder repeats them for an hour, or until it is told that they have ended, and a coordinator puts back in the copy those that both records lack, against the member's quota.
This needs no new way to end a dead embedder's stay. But a peer that restarts forgets them, and one that has not yet heard of a leave when the ledger is lost brings the retired embedder back, as in [R23](R23-a-retired-embedder-stays-in-the-copy.md).

**Test.** `a_new_gateway_allows_for_an_embedder_that_the_ledger_and_the_banks_store_have_both_forgotten`, in `serving/floors.rs`, is expected to fail. It shows that the peer's word is taken, and hands in no update.
