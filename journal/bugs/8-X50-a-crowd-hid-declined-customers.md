# X50. A crowd of identical rows hid the replay of declined customers

A tester, a model, found it in 7.0.0.

**Trigger.** Payroll gave 40 declined customers one good row. None got an alert, and all were offered loans.

**Cause.** Leaps from one peak to one view were excused once they passed 0.2% of the roster, whatever the customers gained.

**Fix.** That excuse is left only for customers of whom the member has never held a record, since their row is as empty as it was. Any other crowd excuses as in X51.

**Cost.** Honest identical records that new weights move far, such as a code for "unknown", now get a `replay` unless they would be approved anyway.

**Test.** `alerts::edges::a_crowd_of_identical_rows_excuses_no_declined_customer`.
