# N50. A refresh after a loss of entries ended the alerts of a member that was away

Found by an independent tester, behind the fix of [N47](N47-a-restart-and-a-loss-ended-an-alert.md).

**How it showed.** The bank's store was put back while payroll's embedders were down, and a refresh read a table that contained payroll's updates. The customer's `replay` was gone in the new version.

**Cause.** A run made its history from the store's entries alone. They lacked payroll's rows, and the new version was never sent them.

**Fix.** A run also adds the peaks that its leader's disk has from the lost entries.

**Test.** `intake::memory::lost_entries_end_no_alert_if_a_refresh_comes_before_the_member_has_returned` was seen to fail without the fix.

**Cost.** Each run reads that file, and waits up to 20 s if the disk hangs. After a loss, two leaders of one run may have different files, and so raise different alerts.
