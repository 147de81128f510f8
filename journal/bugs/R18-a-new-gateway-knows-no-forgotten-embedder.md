# R18. A gateway that had just started did not allow for an embedder that the ledger had forgotten

Found by a developer while fixing [R16](R16-a-lost-ledger-forgot-an-embedder.md) and [U35](U35-a-new-gateway-knows-no-retired-embedder.md).

**How it showed.** One of a member's embedders was cut off from the bank, and the ledger was lost or put back to before it enlisted. Its peer lost the store. Gateways that were running counted the member as missing.
One that started afterwards had never heard of the first embedder, and so certified rows that it might have replaced.

The same followed if the ledger lost the position at which an embedder retired. It also followed if a dead embedder's entry was dropped, from a full list or two hours after `repair forget`, while its peer had had no store since it died.

**Cause.** Only the ledger said which embedders there were.

**Fix.** Coordinators keep an empty object in the bank's store for each embedder's address, and one for that position, under `embedders/`. An address goes when its embedder takes its leave.
Otherwise it goes only when it has been unlisted for two hours, and every listed peer has since told the coordinator that it has read its store. While the copy has an address that the ledger lacks, a gateway trusts no embedder of that member which is without its store.

**Tests.** `a_new_gateway_learns_from_the_banks_store_that_the_ledger_has_forgotten_an_embedder`, in `serving/floors.rs`, the story `a_new_gateway_allows_for_an_embedder_that_a_lost_ledger_has_forgotten`, and those in `coordinator/src/copyist.rs`.

**What is left.** The copy is written just after the ledger, so that an outage of the bank's store stops no enlistment. If the store lacks the address too, because it was down or has been put back as well, the bank has no record of that embedder.
Only the gateways that were running then allow for it, as in R16. The member could keep a record, so that is no limit, and it now does. That is [R26](R26-an-embedder-that-both-records-forgot.md).

**Cost.** After the ledger has lost or dropped a dead embedder's entry, an outage of that member's store makes the member missing, for two hours. The same holds if an embedder has left while the bank's store was down, until that is back.
Each gateway lists one folder of the bank's store every second, and each coordinator every 3 s. `EnlistRequest` has a new field.

**Attacked.** An independent tester found R22 and R23, which are fixed.

**Since 5.0.0,** [one list of embedders](../one-list-of-embedders.md) has replaced this mechanism. Its tests are in `commit/tests/stories/stays.rs` and `edge/security.rs`.
