# U61. An embedder whose store was not mounted ran a log of its own

**How it showed.** An independent tester restarted one of the bank's embedders on an empty folder, while a feed went on at the other. `erase` said that every gateway served the erasure, and the customer was then certified.
In some runs the sound embedder marked the false log's position as lost, and the gateway refused everyone. With no coordinator, the embedder also vouched that none of its peer's updates was overdue.

**Cause.** An empty folder was taken for a store that had been lost. The embedder filled it from its journal and went on, so both embedders gave out the same positions.

**Fix.** No embedder can tell the two cases apart, so it does only what is safe in both. While its store has no manifest as new as the served version:

- It takes only submissions that say that they are part of a repair. Others get a 503, so clients go on to the next embedder.
- It does not mark what its journal has put back, since the mark takes a position.
- It says that it cannot see the log. A gateway then takes its word only if all of the member's embedders agree, and the coordinator is told why.

This does not tell apart two separate stores that both have the served version, and it does not stop an operator from repairing the empty folder. A member's nodes must be given one store.

**Tests.** The two in `intake/unmounted.rs`. The test of [U2](U2-sweep-of-an-emptied-store.md) now hands in its row as a repair, since a plain update is refused there.

**Attack.** An independent tester found two regressions: [U71](U71-a-journal-kept-a-gap-that-the-store-did-not-have.md) and [U72](U72-a-restart-forgets-an-unmarked-recovery.md). Both are fixed, and so is a way past the guard, [U86](U86-a-trainer-signed-its-way-past-the-guard.md).

**Cost.** Each submission makes one more call to the store. After a store has really lost the served version, the bank's new erasures wait for the next version, as rows already did, and the member is present only while all of its embedders answer.
An embedder on an empty folder still reports its peer's new positions as lost, so the member can be missing until a gateway has applied them.
