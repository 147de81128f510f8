# X66. A rollback gave yesterday's new customers lasting replays

A tester, a model, found it in 7.0.0.

**Trigger.** 62 of 100 new customers got a `replay`, and `no_record` named every member for all of them.

**Cause.** In the older version a member answers for them with an empty row, which was taken for a withdrawal and set a peak.

**Fix.** As X65. Also, a rollback's first empty answer for an added customer is not the member's latest row, so it raises no lasting alert and names nobody.

**Cost.** None.

**Test.** `alerts::edges::a_rollback_to_before_a_customers_records_accuses_no_member`.
