# N48. A rollback without a member ended the alerts on its updates

Found by an independent tester.

**How it showed.** Payroll handed in a risky row and then a safe one, which raised `replay`. Its embedders were killed, the bank rolled back, and they were started again. The customer went from `flagged refer` to `certified approve`, for good.

**Cause.** A row took over a peak only if it arrived while the replaced version was still served. A rollback may switch without one member, whose rows then come later.

**Fix.** While a member is behind in a version that a rollback made, each coordinator holds the peaks of the versions that were replaced (`coordinator/src/overlay/replaced.rs`). They come from its memory, or after a restart from the bank's store, and from its own disk if entries were lost.
The member's rows take them over, and the entry records that. A run that begins meanwhile adds them to its history, since its version is never sent the rows that its table contains.

**A gap behind the fix.** A run, or a coordinator that restarted, could read only the versions that the charter keeps. So more rollbacks than `keep_versions`, all within one absence, still ended an alert.
Each coordinator now also writes the peaks that a rollback's version is owed to a file beside that version's own peaks, and whoever reads a replaced version reads that file too. A rollback always leaves the version that it replaces among the kept, so each hands the peaks on to the next.
If the leader's disk lacks that file, a standby hands it over ([N47](N47-a-restart-and-a-loss-ended-an-alert.md)).

**Tests.** `intake::memory::a_rollback_without_a_member_ends_none_of_its_alerts`, and the four that follow it, were seen to fail without the fix.

**Cost.** While a member is behind after a rollback, a coordinator that starts loads each replaced version too, and as the leader it writes no entry until it has, for up to five minutes. A run loads them as well.
Each such rollback writes 19 bytes for each peak to every coordinator's disk, and nothing waits for that.
These peaks do not follow other towers' view of an added customer down, and they outlast an alert that was cleared during the absence. Both can only refer a customer.

**A cleared alert could come back.** An old `.owed` file is never read once a run has made a version. But a coordinator that slept from one rollback to the next kept the peaks in its memory, although a run had cleared them in between, and wrote them to the new file.
It now drops them if a run has made a version meanwhile. The test is `a_coordinator_that_slept_through_a_clearing_does_not_bring_the_alert_back`, which was seen to fail without the fix.
