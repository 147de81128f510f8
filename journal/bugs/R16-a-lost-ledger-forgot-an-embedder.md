# R16. A lost ledger forgot an embedder that was cut off, which then lost its say

**How it showed.** Found by an independent tester of the fix of [U31](U31-an-embedder-that-was-struck-off-lost-its-say.md). It is the same story, with a lost ledger in place of `repair forget`.

**Cause.** Gateways took an address that the directory lacked for that of an embedder which had taken its leave.

**Fix.** One that vanishes as the gateway reconnects to the ledger keeps its say for 70 minutes, by when it takes no more updates. A gateway that started afterwards had never heard of it, which was [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md).

**Tests.** The story `an_embedder_that_a_lost_ledger_has_forgotten_keeps_its_say`, and `an_embedder_that_a_lost_ledger_has_forgotten_may_still_be_taking_updates`, in `serving/floors.rs`.

**Cost.** If an embedder retires just as a gateway reconnects, an outage of its member's store in that time makes the member missing there.
