# R40. A late call to enlist passed for a new process, if the ledger had lost the old one

It was read from the code during the fix of [R39](R39-a-late-leave-struck-off-a-live-embedder.md).

**How it would show.** A coordinator is paused while it holds both an embedder's last call to enlist and its leave. The embedder restarts, the ledger is lost, and the new process is cut off from the bank. The coordinator wakes and serves both calls.
The address leaves the ledger and the copy. If the member's other embedders then lose their store, gateways can certify rows that the new process has replaced, for up to an hour.

**Cause.** Stays have random numbers, and only the ledger knew their order. A call to enlist with a number that it lacked was taken for the newest process, whose leave then counted.

**Fix.** The order of calls no longer ends a stay. The ledger has the open and the ended stays of each address. The reply to `Enlist` names the open ones that came before the caller's, and the process repeats those in its later calls, which ends them.
A process that is gone can never have been told of its successor. A leave strikes the address off only if no other stay is open, and the copy keeps every stay that has not ended.
Ordering the stays by their clocks was rejected, since one wrong clock would void an embedder's later leaves.

**Tests.** `a_late_enlistment_and_leave_end_no_later_stay_when_the_ledger_has_lost_theirs` and `a_crashed_process_leaves_the_copy_once_the_next_has_been_told_of_it`, in `coordinator/src/copyist.rs`.
`a_late_leave_does_not_strike_off_the_process_that_came_next`, in `edge/security.rs`, now sends the late enlistment to a real coordinator too. All three fail if a call to enlist ends the stays before it.

**Cost.** `Enlist` has a new field and a reply, and the stays in the ledger have a new format. A start after a crash takes one more write to the ledger.
If a process leaves before a reply has named the one that crashed before it, the address stays listed, as it would after the crash alone.

**Since 5.0.0,** [one list of embedders](../one-list-of-embedders.md) has replaced this mechanism. Its tests are in `commit/tests/stories/stays.rs` and `edge/security.rs`.
