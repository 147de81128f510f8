# U35. A gateway that had just started did not allow for an embedder that retired before

**How it showed.** Found by a developer while fixing [U31](U31-an-embedder-that-was-struck-off-lost-its-say.md). Release 1.0.0 has it too.
One of a member's embedders lost the store. The other acknowledged an update, and took its leave before a coordinator had collected it. A gateway that started afterwards served the old row until the first had the store again.

**Cause.** Only the gateways that had pinged the second embedder knew that it might have accepted something.

**Fix.** An embedder takes its leave once its intake has ended, and says how far its log had come. The directory keeps the furthest such position for each member, and has it before the address is removed.
Embedders without their store count only if one of them has reached that position, or has read the store since the gateway learnt of it. The second clause is for a member that was admitted again with a new log.

**What was rejected.** If a new gateway distrusted every embedder that has not read its store since, any restart would make a member missing throughout an outage of its store.
Keeping an embedder with unserved updates listed for two hours would bring back [U16](U16-a-retired-embedder-had-a-say.md) for every member with a steady feed.

**Tests.** `a_new_gateway_does_not_trust_an_embedder_that_has_seen_less_than_one_that_retired`, in `intake/backlogs.rs`, and the story `a_new_gateway_allows_for_an_embedder_that_retired_after_its_peer_lost_the_store`.

**Cost.** `EnlistRequest` has a new field, and the ledger one more key for each member. An embedder that is stopping stays listed for up to 2 s longer, while its intake drains.
The member is missing at a new gateway even if that last update was collected, as it is at the others. An embedder that the ledger forgets without its leave is [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md).

**We wrongly blamed the process test once.** It failed in two whole runs. If the coordinator collects the update before its embedder leaves, the gateway serves the new row, and its cursor tells the peer of that batch. The member is then rightly present.
Waiting 9 s before the leave made that happen, at revision 1. The test was changed to refuse any gateway's full answer with the old row, where it had required that some gateway lack the member.
That hid most cases of [U142](U142-an-embedder-vouched-for-a-batch-that-it-had-not-read.md). It now requires that no gateway counts the member as present.
