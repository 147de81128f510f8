# X62. A rollback did not compare old rows with today's peaks

A tester, a model, found it in 7.0.0.

**Trigger.** Ten customers whom version 2 found very risky were certified on their old rows after a rollback.

**Cause.** The watch looked only at updated rows, so that a broken table's peaks would not refer everyone.

**Fix.** A rollback shows a `replay` on each old row that is a leap from a peak that has risen since its own run. That is no fact, so it goes with the row. If a member has such leaps for over 2% of the roster and over 100 customers, none is shown, and they stay owed.

**Cost.** More referrals under a rollback, and two more bits of memory for each member and customer.

**Test.** `alerts::edges::a_rollback_compares_old_rows_with_todays_peaks_for_as_long_as_it_serves_them`, and the flaw `OldRowsPass`.
