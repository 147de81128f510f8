# R18. A gateway that has just started does not allow for an embedder that the ledger has forgotten

**This is open.** Found by a developer while fixing [R16](R16-a-lost-ledger-forgot-an-embedder.md) and [U35](U35-a-new-gateway-knows-no-retired-embedder.md), and only read from the code.

One of a member's embedders is cut off from the bank, and the ledger is lost or put back to before it enlisted. Its peer loses the store, and the first acknowledges an update.
Gateways that are running count the member as missing. One that starts afterwards has never heard of the first embedder, and certifies the old row until the line or the store is back.

The same follows if the ledger loses the position at which an embedder retired. It also follows if a dead embedder's entry is dropped, from a full list or two hours after `repair forget`, while its peer has had no store since it died.

**The fix to try.** Keep each member's list of embedders, and that position, with the copy of the ledger in the bank's store, and have a restore put the addresses back as struck off.
When an entry is dropped without its leave, the directory should note that too, so that a gateway trusts only embedders that have read the store since.

**The test** is the story `a_new_gateway_allows_for_an_embedder_that_a_lost_ledger_has_forgotten`, which is expected to fail.
