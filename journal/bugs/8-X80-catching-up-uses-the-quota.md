# X80. A new version's catching up uses the member's quota

**Found** by a tester, a model, in 7.0.0. Payroll sent one pay run, the bank refreshed, and payroll was slowed to 200 rows a second before it had sent its quota of 10 million. Above 10 million customers, one pay run and a rollback would use it all.

**Cause.** `Track::receive` counts every row, also those that a version only catches up on, and `Asker::charge` compares that count with the quota.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `intake::open_bugs::rows_that_a_new_version_catches_up_on_leave_the_member_its_whole_quota`. It takes over two minutes, so it runs only with `--run-ignored`.
