# A61. A backlog gave added customers a false `replay`

Found by a second reader.

**How it showed.** The bank added 1,000 customers after payroll had changed 150,000 rows. After a rollback, 258 of them were flagged with a `replay` of payroll's, although none of their rows had changed.

**Cause.** A member that was catching up answered the bank's additions before its log had reached those customers' rows, and so sent nulls. The alerts took their view for a peak, and the real row for a leap from it.
Shedding a busy customer's replaced rows had the same effect on those whose first row came early: 45 of 1,000.

**Fix.** Until it is level, a member withholds an added customer's row if the log has one further on. It counts as missing then anyway.

**Test.** `a_newcomer_whose_row_is_late_in_a_backlog_draws_no_replay_in_a_rollback`, in `intake/newcomers.rs`.
