# N32. An added customer's leap from an update to the next file raised no alert

**How it showed.** Found by an independent tester of the fix of [N10](N10-alerts-forgot-updates.md). For a customer whom the bank's file lacked, payroll sent a risky update, and put a safe row in its next file. The refresh certified an approval.

**Cause.** No history has such a customer, and the new version took a peak over only if the row had already fallen from it.

**Fix.** An added customer's peak is always taken over.

**Test.** `an_added_customers_peak_is_carried_before_the_row_has_fallen` in `model`.

**Cost.** A roll-out's entries hold a peak for each added customer's row.
