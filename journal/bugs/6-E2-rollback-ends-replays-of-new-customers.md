# E2. A rollback ended the `replay` of a customer whom its version lacked

**Found by.** A tester (a model) of updates.

**How it showed.** Payroll's update raised `replay` on ten customers who had come with the last table. After a rollback, and a refresh whose table contained the update, none had an alert and all ten were certified approvals.

**Cause.** A peak crossed to a rollback's version only with a row that a member sent for it, and that version did not know the customers. The replaced version was read only for members that were behind.

**Fix.** Every `replay` of a replaced version is owed to the served one, for every member, until a run has taken it in. The run puts it in the history, or lists it beside that if the customer is still absent. See [Alerts for absent customers](../alerts-for-absent-customers.md).

**Test.** `intake::absences::a_replay_outlasts_a_rollback_to_a_version_that_lacks_the_customer` and `a_replay_outlasts_undoing_that_rollback`, both seen to fail without the fix.

**Cost.** After a rollback, updates wait for one pass over the replaced version. A coordinator that starts while a rollback's version is served first reads the replaced ones, for at most 300 s, and so does the next run. Before, that was so only while a member was behind.

**A regression** is [E13](6-E13-a-stray-replay-returns-after-a-rollback.md).
