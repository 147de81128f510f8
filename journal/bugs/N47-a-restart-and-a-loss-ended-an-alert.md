# N47. Lost entries ended a `replay` if the leader had restarted too

The fix of [N10](N10-alerts-forgot-updates.md) had left this, and a developer showed it on real processes.

**How it showed.** Payroll handed in a risky row and then a safe one, which raised `replay`. The coordinators were stopped, the bank's store lost its entries, and they were started again, as in an ordinary restore. The alert was gone.

**Cause.** Members send only their latest rows again. The peaks that those rows had fallen from were only in the lost entries, and in a running coordinator's memory.

**Fix.** Every coordinator appends each peak that moves to a file of its own for that version, in `data_dir/peaks`, with the entry's revision (`coordinator/src/overlay/peaks.rs`). After a loss, the version's entries begin at a later revision.
A changed row then takes over any higher peak from before that revision, and the new entry records it, as for any inherited peak. Without a loss nothing is recalled, so no other alert changes.
That also keeps a peak from which the row had yet to fall when the entries were lost, which the copy in memory did not. That copy stays, for a leader whose disk is broken.

**The rest of the fix.** The leader may have lost its disk too, or been down, while a standby has the peaks. So each coordinator puts its file in the bank's store when it starts and after a loss, under a keyed hash, and copies the others' to its disk (`handover.rs`).
If a row has already been served without its peak, the leader writes an entry that has only alerts. Nothing waits for a standby, and one that starts late still counts, until the next version is made.
Collecting all the updates anew would have needed no such entry, but would have ended the receipts of every answer since the loss.

**What failed.** In one attempt, each coordinator put the peaks that it recalled in the bank's store, and the leader read them there before each entry. The alert still ended in that test, and in two more: one in which payroll stayed up, and one in which the standby started after payroll's rows were served. Each was run once, and the attempt was undone.
Nothing in it made the leader wait, and members send their rows again at once, while a standby must first load the version and hear of the loss. A wait would lengthen every restore, and would still miss a standby that starts later.

**Tests.** `intake::memory::lost_entries_end_no_alert_even_if_every_coordinator_restarts` was seen to fail without the fix. A test in `peaks.rs` covers the file, and its torn end. Three more in `intake::memory` have the peaks only at a standby.

**Cost.** 19 bytes on each coordinator's disk for each peak that rises, and for each member at each addition, until the version after next. A thread writes and syncs them, and no entry waits for that.
A version's first entry under each leader, and the first after a loss, wait for the file to be read, or 20 s if the disk hangs.
Recalled peaks outlasted their customer's erasure, which was [N51](N51-erased-rows-raise-a-replay.md).
