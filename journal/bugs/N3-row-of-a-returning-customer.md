# N3. The log dropped the row of a customer who was erased and added again

Found by the review of 1.0.0.

**How it showed.** In `returning_customer_loses_a_members_update.py`, a customer is erased and added again, and payroll's update for them goes into its next table too.
The bank's table is older than the erasure. Some versions later the customer was certified on nulls from payroll.

**Cause.** The customer was on every kept roster, and every kept table contained the update, so the sweep dropped it. But each of those versions replays the
erasure and the addition, and a member answers an addition from its log.

**Fix.** Each sweep notes, in `sealed/RUN/returned`, the customers on the served version's roster whom that version has added again. Their rows are spared for as long as
any kept version lists them, which covers a rollback too. A list only grows, since a version whose updates are being collected anew has yet to add anyone.
If a kept version has no list, because no sweep ran while it was served, no row is dropped as contained.

Sparing only the served version's additions would have been one line, but loses the row in a rollback from a version whose bank table contains the addition.

**Test.** `intake::sweeps::the_row_of_a_customer_who_was_erased_and_added_again_stays_while_a_kept_version_adds_them`, which includes the rollback.

**Attacked.** An independent review read it, and ran seven nights with two kept versions, in which customers were erased and added again between refreshes and rollbacks. Nothing halted, and each returning customer was scored. It did not compare those customers' rows, beyond running the case.

**Cost.** One small new object for each kept version in the store of a member that sends updates. After an upgrade, or a version that was served for only a moment, contained rows stay for up to `keep_versions` more versions.
