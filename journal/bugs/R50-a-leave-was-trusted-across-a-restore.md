# R50. The coordinator that had served a leave trusted it across a restore of the ledger

It was a lead that was read from the code during the fix of [R41](R41-a-restored-leave-deleted-a-live-embedder.md). An independent tester then showed it on real processes.

**How it showed.** During an outage of the bank's store, an embedder takes its leave, and the ledger is backed up. It returns through another coordinator, while the first hears from none of that member's embedders.
It is then cut off from the bank, the second coordinator restarts, and the ledger is put back. When the store returns, the first coordinator deletes the address from the copy, and the rest is as in R41: 20 of 20 answers were certified on the replaced row.

**Cause.** A coordinator held its memory of a leave against whatever ledger it read next.

**Fix.** It forgets a leave if its connection to the ledger has been broken since it served that, as any restore breaks it.

A coordinator that first serves a leave *after* the restore, because it was paused with the call in hand, cannot tell it from a true one. The member's own record covers that, as it covers any other loss of both of the bank's ([R26](R26-an-embedder-that-both-records-forgot.md)).

**Test.** `a_leave_from_before_a_break_with_the_ledger_does_not_take_its_address_from_the_copy`, in `edge/security.rs`. Without the fix, the address leaves the copy. With this fix and R26's, the tester's script keeps the address, and none of its 20 answers is certified.

**Cost.** If the ledger restarts between a leave and the next comparison of the copy, the two hours of [R23](R23-a-retired-embedder-stays-in-the-copy.md) apply. That comparison comes within a second, unless the bank's store is down.

**Since 5.0.0,** [one list of embedders](../one-list-of-embedders.md) has replaced this mechanism. Its tests are in `commit/tests/stories/stays.rs` and `edge/security.rs`.

**Heirs.** `a_leave_in_a_restored_ledger_does_not_take_a_later_stay_from_the_banks_store` restores the ledger under the coordinator that served the leave. `no_old_or_late_copy_hides_an_acknowledged_batch` delivers any old leave to any copy, which covers a return that this coordinator never saw.
