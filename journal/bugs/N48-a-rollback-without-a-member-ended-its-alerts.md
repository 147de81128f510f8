# N48. A rollback without a member ended the alerts on its updates

Found by an independent tester.

**How it showed.** Payroll handed in a risky row and then a safe one, which raised `replay`. Its embedders were killed, the bank rolled back, and they were started again. The customer went from `flagged refer` to `certified approve`, for good.

**Cause.** A row took over a peak only if it arrived while the replaced version was still served. A rollback may switch without one member, whose rows then come later.

**Fix.** While a member is behind in a version that a rollback made, each coordinator holds the peaks of the versions that were replaced (`coordinator/src/overlay/replaced.rs`). They come from its memory, or after a restart from the bank's store, and from its own disk if entries were lost.
The member's rows take them over, and the entry records that. A run that begins meanwhile adds them to its history, since its version is never sent the rows that its table contains.

**What remains.** A run, or a coordinator that restarts, can read only the versions that the charter keeps. So more rollbacks than `keep_versions`, all within one absence, can still end an alert. No fix for that has been tried;
the peaks that are owed could be written to the coordinators' disks. `nor_do_more_rollbacks_than_versions_are_kept_and_a_restart` is expected to fail.

**Tests.** `intake::memory::a_rollback_without_a_member_ends_none_of_its_alerts`, and the two that follow it, were seen to fail without the fix.

**Cost.** While a member is behind after a rollback, a coordinator that starts loads each replaced version too, and as the leader it writes no entry until it has, for up to five minutes. A run loads them as well.
These peaks do not follow other towers' view of an added customer down, and they outlast an alert that was cleared during the absence. Both can only refer a customer.
