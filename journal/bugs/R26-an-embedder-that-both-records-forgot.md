# R26. A new gateway does not allow for an embedder that the ledger and the bank's store have both forgotten

Found by a developer, who checked whether the stated limit of [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md) is one. It is not. **It is open, and no fix has been tried.**

**How it shows.** An embedder is cut off from the bank, and both of the bank's records are lost, or put back to before it enlisted. Its peer loses the member's store. A gateway that starts afterwards takes that peer's word for the member's,
although the first embedder may go on taking updates for an hour.

**Cause.** Only the bank records which embedders there are.

**The fix to try.** An embedder writes its stay to its member's store before it takes an update. Its peers read those with the log, and name them in their replies, so a gateway knows whose word it lacks.
The stay of one that dies for good must end too, or every later outage of that store makes the member missing.

**Test.** `a_new_gateway_allows_for_an_embedder_that_the_ledger_and_the_banks_store_have_both_forgotten`, in `serving/floors.rs`, is expected to fail. It shows that the peer's word is taken, and hands in no update.
