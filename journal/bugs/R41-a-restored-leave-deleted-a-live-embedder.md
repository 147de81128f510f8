# R41. A leave in a ledger that was put back took a live embedder out of the copy

Found by an independent tester. The fix of [R23](R23-a-retired-embedder-stays-in-the-copy.md) caused it.

**How it showed.** During an outage of the bank's store, one of payroll's embedders was restarted in good order, and the ledger was backed up while it was away. It was then cut off from the bank, the ledger was put back, and the coordinators restarted.
When the store returned, a coordinator deleted the address from the copy. The embedder acknowledged an update, its peer lost payroll's store, and 20 of 20 answers were certified on the replaced row.

**Cause.** The restored ledger said truly that the first stay had ended. But that stay's object also stood in for the second, which only the coordinators' memory had held.

**Fix.** That part of R23's fix is undone. The last stay at an address goes at once only if this coordinator served the last leave that the ledger has there, and has not seen the address listed since. Otherwise the two hours apply.
A coordinator that starts cannot tell this history from R23's, since both records are the same in each. To fix both, an embedder would have to wait for the bank's store before it takes updates, which has not been tried.

**Tests.** `a_leave_that_is_only_found_in_the_ledger_does_not_take_the_last_stay_from_the_copy`, in `coordinator/src/copyist.rs`. `a_leave_does_not_count_once_its_embedder_has_been_listed_again` has its second case again, in which the embedder returns through another coordinator.

**What was left** is [R50](R50-a-leave-was-trusted-across-a-restore.md). A coordinator that served the leave, and heard from none of the member's embedders between the return and the restore, still trusted that leave.

**Cost.** R23 is open again. It degrades answers, and makes none wrong.

**Checked.** A reviewer found that two tests of late leaves in `copyist.rs` would now pass even if such a leave ended the next stay, since a coordinator that served none keeps the last stay anyway. They now assert that the stay has not ended, and compare the copy as the coordinator that served the leave.

**Since 5.0.0,** [one list of embedders](../one-list-of-embedders.md) has replaced this mechanism. Its tests are in `commit/tests/stories/stays.rs` and `edge/security.rs`.

**Heirs.** `a_leave_in_a_restored_ledger_does_not_take_a_later_stay_from_the_banks_store` is this history, up to the copy in the store.
