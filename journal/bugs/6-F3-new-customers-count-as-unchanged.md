# F3. `max_changed_actions` counted new customers as unchanged

**Found by.** A tester (a model) of a lender's work.

**How it showed.** 800 of 1,000 applicants had been added since the bank's table. The gate measured 13.8% and passed a limit of 25%, and 73.4% then got another action.

**Cause.** Neither side of the comparison knew those customers, so both referred them. Erased customers watered the share down alike.

**Fix.** They are left out, and the report counts them as `left_out`. If that leaves too few, the gate cannot be measured, and fails.

**Test.** `intake::candidates::applicants_whom_the_candidates_tables_lack_do_not_water_the_changed_actions_down`, seen to fail without the fix.

**Cost.** A bank whose applicants are nearly all missing from its table has its nights rejected under this gate. A token all of whose applicants are left out is not judged.
