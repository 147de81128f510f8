# R23. An embedder that has retired can stay in the bank's copy of the directory

Found by an independent tester. The fix of [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md) caused it.

**It is fixed** by [one list of embedders](../one-list-of-embedders.md), in which a leave is a fact that every copy takes from any other. The first fix, below, caused [R41](R41-a-restored-leave-deleted-a-live-embedder.md) and was undone.

**How it showed.** One of payroll's embedders took its leave during an outage of the bank's store, and the coordinators restarted before the store was back. In a later outage of payroll's store, 20 of 20 answers were `degraded`, although no update was waiting.
The same followed when the bank's store was put back to a copy from before the leave.

**Cause.** Only the coordinators' memory held a leave (`Embedders::left`, in `copyist.rs`). Without it, the address looked like one that the ledger had lost. It then went only after one coordinator had stayed up for two hours.

**The fix that was tried.** The ledger records the leave. By address alone that would have brought [R22](R22-an-old-leave-deleted-a-live-embedder.md) back, since a ledger that is put back can hold the leave of an embedder that has returned.
So each process enlists with a random number, which names its *stay*, and the copy has an object for each stay. The ledger's key `stays/<member>` has the latest stays at each address, in order, and whether the last has left.
An object goes once its stay has been followed by one that is in the copy, or the last has left. That a stay has ended is true in every history. But its object may also stand in for a later stay, which a restore has taken from the ledger.

**Tests.** `a_leave_outlasts_a_restore_of_the_banks_store` and `a_leave_that_neither_store_took_outlasts_the_nodes_that_heard_it`, in `serving/leaves.rs`.
