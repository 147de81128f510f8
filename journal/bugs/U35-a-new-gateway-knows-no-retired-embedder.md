# U35. A gateway that has just started does not allow for an embedder that retired before

**This is open.** Found by a developer while fixing [U31](U31-an-embedder-that-was-struck-off-lost-its-say.md), and only read from the code. Release 1.0.0 has it too.

One of a member's embedders loses the store. The other acknowledges an update, and takes its leave before a coordinator has collected it. Gateways that are running know that the second may have accepted something, and count the member as missing a minute later.
One that starts afterwards has never heard of it, so it serves the old row until the first has the store again.

**What was considered.** A new gateway could distrust every embedder that has not read its store since the gateway started. Any restart of a gateway would then make a member missing throughout an outage of its store.
An embedder with unserved updates could stay listed for two hours, as one that is struck off does. That brings [U16](U16-a-retired-embedder-had-a-say.md) back for every member with a steady feed.

**The fix to try.** The directory should keep the last position that a retired embedder had reached. A peer without the store would then count only if its own head, which its replies give, is at least that.

**The test** is the story `a_new_gateway_allows_for_an_embedder_that_retired_after_its_peer_lost_the_store`, which is expected to fail.
