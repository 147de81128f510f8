# X67. A night with new customers accused every member of withdrawing records

A tester, a model, found it in 7.0.0.

**Trigger.** After the bank added 12 customers, `refresh` and `status` warned of all four members.

**Cause.** A member's empty answer for an added customer was laid over that night's table, which had the record.

**Fix.** An empty row counts as a withdrawal only if the member had held a record before that run.

**Cost.** None.

**Test.** `alerts::edges::members_that_answer_for_new_customers_before_they_have_records_have_withdrawn_nothing`.
