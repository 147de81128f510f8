# R39. A leave that was served late struck off the embedder that had come back

**How it showed.** Found by an independent tester of the fix of [R22](R22-an-old-leave-deleted-a-live-embedder.md). One coordinator was paused while an embedder of payroll's restarted. The embedder enlisted with the other, and was then cut off from the bank.
The first coordinator woke, and served the old leave. The embedder acknowledged an update, its peer lost payroll's store, and 20 of 20 answers were certified on the replaced row.

**Cause.** The fix of [R23](R23-a-retired-embedder-stays-in-the-copy.md) gave each process a stay, and so cured the tester's second case, in which the paused coordinator only remembered the leave. But a leave still took the address out of the ledger's list, whoever was there by then.
If that came before the new stay had been copied to the bank's store, neither record had the embedder. And if the ledger had lost the old stay, its late leave was taken for the latest, and ended the live one.

**Fix.** A leave changes the list only if its stay is the latest at that address, and that write is conditional on the stays. A coordinator that has recorded a new stay checks the list again before it answers, since a leave may have come between its two writes.
A leave ends no stay but its own.

**Tests.** `a_late_leave_does_not_strike_off_the_process_that_came_next`, in `edge/security.rs`, and `a_late_leave_ends_no_other_stay_even_if_the_ledger_has_lost_its_own`, in `coordinator/src/copyist.rs`.

**What was left** is [R40](R40-a-late-enlistment-passes-for-a-new-process.md), whose fix has replaced the notion of the latest stay.

**Cost.** An embedder's start takes one more read of the ledger, and its leave three. If the one before it crashed, and a process leaves before the ledger has heard of it, the address stays listed, as it would after the crash alone.

**Since 5.0.0,** [one list of embedders](../one-list-of-embedders.md) has replaced this mechanism. Its tests are in `commit/tests/stories/stays.rs` and `edge/security.rs`.
