# N24. A rollback read a column that an update lacked as null, in silence

Found by an independent review of the fix of [N9](N9-updates-cut-by-the-wrong-charter.md), on real processes.

**How it showed.** Payroll's column `amount` was banned, and a version was trained without it. Payroll then handed in one row that lacked the column, and one in which it was no number. After a rollback to the version that reads it,
both customers were certified on a null there, and nothing said so.

**Cause.** An update is checked only against the version that is served when it arrives. Any other version read what it could not find as null.

**Fix.** The embedder *withholds* a row that the version cannot read. It signs an embedding that no tower can give, and the member counts as missing for that customer until a readable row comes, just as it does for an added customer
for whom it has yet to answer. Receipts prove it, the alerts pass over it, and `reasons` refuses. The embedder's log names the column. That also covers an update that arrives between a run's ingest and its switch, which
[N14](N14-a-column-that-an-update-lacks.md) had left.

Nulls that the operator has accepted with `--accept-data-change` stay nulls. The run notes how far the log then reached, under `sealed/RUN/nulls`, and later runs carry that on.

**What would not do.** A halt would let one member block a rollback. Demanding every kept version's columns at the intake would stop a feed whose column has changed its kind. Neither was built.

**Test.** `intake::nights::a_version_that_cannot_read_an_update_counts_its_member_as_missing_for_that_customer`. It replaces a script that was expected to fail, and that would have been content with a warning.

**Cost.** Those customers get `degraded` answers, or are refused if two members withhold. An embedder bins each changed row twice.
