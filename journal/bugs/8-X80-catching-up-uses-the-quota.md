# X80. A new version's catching up used the member's quota

**Found** by a tester, a model, in 7.0.0. Payroll sent one pay run, the bank refreshed, and payroll was slowed to 200 rows a second before it had sent its quota of 10 million. Above 10 million customers, one pay run and a rollback would have used it all.

**Cause.** The coordinator counted every row of a version's overlay against the quota. It also charged a member's answers for the bank's additions, both there and against the rate.

**Fix.** Each entry's summary counts what every member has sent and been charged, by [one rule](../what-a-member-is-charged.md) in `commit/overlay/row_counts.rs`.

**Tests.** `overlay::row_counts::tests`, and `intake::quotas::a_member_is_charged_neither_for_what_a_version_catches_up_on_nor_for_the_banks_additions`. The test with ten million rows beside it runs only with `--run-ignored`.

**Cost.** A new field in the signed summary, of about 60 bytes for each member and version. Receipts contain the summary, so 7.0.0's `verify` cannot read one that has it. The counts begin at the upgrade, so the rows that 7.0.0 took are charged once more if the next version catches up on them.
