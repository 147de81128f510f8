# R22. An old leave took a live embedder out of the bank's copy of the directory

Found by an independent tester, who attacked the fix of [R18](R18-a-new-gateway-knows-no-forgotten-embedder.md).

**How it showed.** One of payroll's embedders was restarted in good order during an outage of the bank's store. It was then cut off from the bank, and the ledger was lost. When the store returned, a coordinator deleted that embedder's address from the copy.
The embedder acknowledged an update, its peer lost payroll's store, and gateways that had just started certified the replaced row.

**Cause.** A coordinator remembered a leave until it had next compared the copy, even if the embedder had come back. The old leave then seemed to explain why the ledger lacked the address.

**Fix.** At each call from any of a member's embedders, the coordinator forgets the leave of every address that the ledger lists. It also looks at the leaves again after it has read the store, which may have been slow.

**Test.** `a_leave_does_not_count_once_its_embedder_has_been_listed_again`, in `coordinator/src/copyist.rs`.

**Since then,** the fix of [R23](R23-a-retired-embedder-stays-in-the-copy.md) replaced this one, and that of [R41](R41-a-restored-leave-deleted-a-live-embedder.md) brought it back. A leave now also names one process.

**Cost.** One digest for each listed embedder at each call.

**Since 5.0.0,** [one list of embedders](../one-list-of-embedders.md) has replaced this mechanism. Its tests are in `commit/tests/stories/stays.rs` and `edge/security.rs`.

**Heirs.** `a_leave_in_a_restored_ledger_does_not_take_a_later_stay_from_the_banks_store` has a leave and a return during an outage of the store, though it puts the ledger back where this lost it. `no_old_or_late_copy_hides_an_acknowledged_batch` loses each copy too.
