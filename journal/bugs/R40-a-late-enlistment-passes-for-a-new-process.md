# R40. A late call to enlist passes for a new process, if the ledger has lost the old one

This bug is open. It was read from the code during the fix of [R39](R39-a-late-leave-struck-off-a-live-embedder.md), and has not been seen on real processes.

**How it would show.** A coordinator is paused while it holds both an embedder's last call to enlist and its leave. The embedder restarts, the ledger is lost, and the new process is cut off from the bank. The coordinator wakes and serves both calls.
The address leaves the ledger and the copy. If the member's other embedders then lose their store, gateways can certify rows that the new process has replaced, for up to an hour.

**Cause.** Stays have random numbers, and only the ledger knows their order. A call to enlist with a number that it lacks is taken for the newest process, whose leave then counts.

**What has been considered.** Ordering the stays by their clocks would let one wrong clock void an embedder's later leaves. A sound fix, not yet tried, has the reply to `Enlist` name the stays at that address, and a leave repeat those that its process was told of.
A leave that lacks one would not count.

**Test.** `a_late_enlistment_and_leave_end_no_later_stay_when_the_ledger_has_lost_theirs`, in `coordinator/src/copyist.rs`, is expected to fail.
