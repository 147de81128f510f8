# X96. One overridden decline made every decline a repaid loan

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** The default rate fell, and the AUC went below a half.

**Cause.** One declined application with an outcome was taken to show that all declined ones with a null were running loans.

**Fix.** A null is no loan if its own application was declined. `monitor` says how many it left out.

**Test.** `vintages::tests::a_null_is_a_running_loan_unless_the_lender_says_otherwise_or_its_own_application_was_declined`, which used to expect the old rule.

**Cost.** A lender that overrides declines must give those loans a 0 while they run, or only those that default are counted.
