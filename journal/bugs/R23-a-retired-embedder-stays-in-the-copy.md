# R23. An embedder that has retired can stay in the bank's copy of the directory

Found by an independent tester. The fix of [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md) caused it. **It is open, and no fix has been tried.** That fix stays, since R18 gave wrong answers and this gives none.

**How it showed.** One of payroll's embedders took its leave during an outage of the bank's store, and the coordinators restarted before the store was back. In a later outage of payroll's store, 20 of 20 answers were `degraded`, although no update was waiting.
The same followed when the bank's store was put back to a copy from before the leave.

**Cause.** Only the coordinators' memory holds a leave (`Embedders::left`, in `copyist.rs`). Without it, the address looks like one that the ledger has lost. It then goes only after one coordinator has stayed up for two hours.

**The fix to try.** Record the leave in the ledger, in the write that removes the address, and clear it when the embedder returns. A ledger that is put back must not bring back the leave of an embedder that has returned since, or [R22](R22-an-old-leave-deleted-a-live-embedder.md) comes back with it.

**Test.** `r23_a_retired_embedder_stays_in_the_copy`, in `known_issues`, is expected to fail.
