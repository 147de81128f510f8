# R26. A new gateway did not allow for an embedder that the ledger and the bank's store had both forgotten

Found by a developer, who checked whether the stated limit of [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md) is one. It is not. **It is fixed wherever a peer, a gateway or a coordinator that has heard of that embedder can be reached. The rest is a limit.**

**How it showed.** An embedder is cut off from the bank, and both of the bank's records are lost, or put back to before it enlisted. Its peer loses the member's store. A gateway that started afterwards took that peer's word for the member's,
although the first embedder might go on taking updates for an hour.

**Cause.** Only the bank recorded which embedders there are.

**Fix.** The member records them too, in `member/src/embedder/peers.rs`. Once it is listed, each embedder keeps an empty object in its member's store, under `peers/`, and deletes it when it stops in good order. Each reads that folder as it starts, and then every second.
The reply to `Enlist` names the listed ones as well, which tells an embedder that is without its store of a newcomer. An embedder names all of these in its replies to pings, and forgets one only when a later listing of the store lacks it, and it has read the log since.
A gateway takes the word of embedders that are without their store only if it also has the word of all that they name.

The object of one that dies for good is deleted by a peer, once the bank has not listed it for two hours. Those begin with `repair forget`, like the two hours for which it keeps its say anyway. If it is alive and still takes updates, it writes its object again.
Names count only while none of the member's embedders has the store, and only against that member. So neither a dead embedder nor a lie stops scoring.

**What was rejected.** Peers could repeat the names from `Enlist` to the coordinators, which would put them back in the bank's copy. But a peer that restarts would forget them, and one that had missed a leave would bring the retired embedder back, as in [R23](R23-a-retired-embedder-stays-in-the-copy.md).

**What is left.** Suppose that the peer has lost the store, and is cut off from the coordinators, from before the other embedder starts until both records are lost. If no gateway reached it either, every node that a new gateway can reach holds just what it would if that embedder had never existed.
In that other case the member must stay present, since an outage of its store alone may not make it missing. The two differ only if a new embedder takes no update until its peers have heard of it, and then one dead peer stops the member's updates.
The same gap is open for a few seconds after an embedder starts, or after the member's store is put back to before that, until its object has been written and read.

**Tests.** `a_new_gateway_allows_for_an_embedder_that_the_ledger_and_the_banks_store_have_both_forgotten` and `an_embedder_that_starts_learns_of_a_forgotten_peer_from_its_members_store`, in `serving/floors.rs`, the story `an_embedder_has_a_say_for_as_long_as_a_peer_names_it`, and those in `peers.rs`.
`a_new_gateway_allows_for_a_forgotten_embedder_of_which_its_peer_never_heard` shows what is left, and is expected to fail. They show whose word is taken, and hand in no update.

**Cost.** `EnlistReply` and `PresenceReply` each have a new field, and each embedder lists one folder of its store every second. If an embedder retires while its member's store is away, or that store is put back to before it retired, its object stays until a peer has run for two hours.
An outage of that store then makes the member missing. An embedder whose store hangs takes up to 2 s to give up on the deletion as it stops.

**Since 5.0.0,** [one list of embedders](../one-list-of-embedders.md) has replaced `peers.rs` and its cost. The gap is narrower in two ways: an embedder acknowledges nothing until its member's store has its stay, and gateways' pings tell its peers of it too.

Gateways and coordinators also keep the list on their own disks. An embedder takes no update until a gateway has pinged it, so the loss of both records no longer hides it, and the test that was expected to fail passes.

**Why the rest is a limit.** The peer has reached neither its store nor the bank since the other embedder started, and the bank has lost both records and all of those disks. Compare a history in which that embedder never existed, and the peer's line was merely cut during an outage of its store.
Every node that a gateway can reach holds the same in both. In the second, answers must be full within a second of the line's return. To refuse in both breaks that promise. To make them differ, a new embedder must wait for every peer, and then it cannot replace a dead one.
