# N24. A rollback reads a column that an update lacks as null, in silence

This bug is open. [N14](N14-a-column-that-an-update-lacks.md) names the gap, and an independent review has since shown it on real processes.

**How it showed.** Payroll's column `amount` was banned, and a version was trained without it. Payroll then handed in one row that lacked the column, and one in which it was no number. After a rollback to the version that reads it,
both customers were certified on a null there, and nothing said so.

**Cause.** An update is checked only against the version that is served when it arrives, and a rollback runs no check.

**What a fix needs.** A halt would let one member block a rollback, which no member but the bank may do. So the member should count as missing for such a customer, or the rollback should warn. Neither has been tried.

**Test.** `n24_a_rollback_reads_a_lacking_column_as_null_in_silence.py`, among the known issues.
