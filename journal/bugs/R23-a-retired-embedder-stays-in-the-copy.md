# R23. An embedder that has retired can stay in the bank's copy of the directory

Found by an independent tester. The fix of [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md) caused it.

**It is open again.** The fix below caused [R41](R41-a-restored-leave-deleted-a-live-embedder.md), which certified wrong answers, so the part that trusted a leave in the ledger was undone. The stays remain.

**How it showed.** One of payroll's embedders took its leave during an outage of the bank's store, and the coordinators restarted before the store was back. In a later outage of payroll's store, 20 of 20 answers were `degraded`, although no update was waiting.
The same followed when the bank's store was put back to a copy from before the leave.

**Cause.** Only the coordinators' memory held a leave (`Embedders::left`, in `copyist.rs`). Without it, the address looked like one that the ledger had lost. It then went only after one coordinator had stayed up for two hours.

**The fix that was tried.** The ledger records the leave. By address alone that would have brought [R22](R22-an-old-leave-deleted-a-live-embedder.md) back, since a ledger that is put back can hold the leave of an embedder that has returned.
So each process enlists with a random number, which names its *stay*, and the copy has an object for each stay. The ledger's key `stays/<member>` has the latest stays at each address, in order, and whether the last has left.
An object goes once its stay has been followed by one that is in the copy, or the last has left. That a stay has ended is true in every history. But its object may also stand in for a later stay, which a restore has taken from the ledger.

**Tests.** `r23_a_coordinator_that_never_heard_a_leave_finds_it_in_the_ledger`, in `coordinator/src/copyist.rs`, and the script `r23_a_retired_embedder_stays_in_the_copy` are both expected to fail.

**Cost.** `EnlistRequest` has a new field, and the objects under `embedders/` have longer names, which gateways of earlier builds pass over. A batch of embedders' calls takes one more read of the ledger, and a start or a leave one more write.
If the ledger loses a leave before the store has heard of it, the two hours apply, as for any entry that it loses.
