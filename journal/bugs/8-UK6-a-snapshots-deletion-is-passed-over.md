# UK6. A snapshot's deletion is passed over for an earlier row of that month (open)

**Found** by a tester, a model, before 8.0.0 was released. A history had two copies of a table each month, and the later marked those who had left. 79 of 4,000 loans were learned from the earlier row, where today's table would have no record.

**Cause.** By X34's rule a snapshot is a month's rows, and deleted rows are left out before their dates are read.

**What to try.** Let a snapshot's deleted row take part in the join as a row of nulls that loses a tie. The graded file must then keep such rows too.

**Test**, which is expected to fail: `dated::a_deletion_in_a_months_later_snapshot_outranks_that_months_earlier_row`.
