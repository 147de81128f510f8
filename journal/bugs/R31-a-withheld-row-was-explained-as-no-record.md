# R31. `reasons` said that a member had no record of an added customer whose row was withheld

Found by an independent tester on real processes.

**How it showed.** Payroll dropped a column, and sent a row for a customer whom the bank had added. After a rollback payroll was missing for that customer, but `reasons` explained a row of nulls.

**Cause.** A withheld row is signed as no record. The outline took that first answer for one of nulls, so `reasons` looked only at later rows.

**Fix.** The outline tells a withheld answer by its embedding. `reasons` then finds the unreadable row and refuses, as it does for a customer on the roster.

**Test.** `no_reasons_are_given_for_an_added_customer_whose_row_was_withheld`, in `intake/nights.rs`, was seen to fail without the fix.

**Cost.** None. An outline that an earlier build has filed is not corrected.
