# UK6. A snapshot's deletion was passed over for an earlier row of that month

**Found** by a tester, a model, before 8.0.0 was released. A history had two copies of a table each month, and the later marked those who had left. 79 of 4,000 loans were learned from the earlier row, where today's table would have no record.

**Cause.** By X34's rule a snapshot is a month's rows, and deleted rows were left out before their dates were read.

**Fix.** A snapshot's deleted row that has a date takes part in the join as a row of nulls, which loses a tie. So it does in `doctor` and in a grader, whose graded file keeps such rows under `__deleted`. An old image, or a deletion with no readable date, is still left out.

**Cost.** Such a graded history is longer, and has one more column. Every dated history is checked and joined once more.

**Test.** `dated::a_deletion_in_a_months_later_snapshot_outranks_that_months_earlier_row` and `histories::a_graded_snapshot_keeps_the_deletions_that_end_a_months_earlier_rows`.
