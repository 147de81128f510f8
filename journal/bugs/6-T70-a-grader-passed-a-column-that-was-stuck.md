# T70. A grader passed a flag or a count that was stuck at one value

**Found by** the project's own list of leads.

**How it showed.** A flag of `Y`, `N` and a rare `U` lost every `Y`. A count that was not 0 in a quarter of the rows turned all 0. `grade apply` graded both tables with no warning.

**Cause.** [T57's rule](6-T57-a-grader-passed-booleans-that-were-all-false.md) asked only about columns of exactly two values. The rule for units needs a third of the values to move, and with the zeros left out it had none to judge.

**Fix.** `apply` also refuses a column if the values other than its present commonest have fallen to under a tenth of what they were at the fit, and chance cannot explain that. That value must have had over half of the column at the fit, or two values nine tenths. A column of a few dates is spared, since time takes them all into the last bin.

**What failed.** Asking this of every column also refused a table of one region out of three, which `a_column_in_another_unit_is_refused_but_one_that_has_crept_is_not` requires to pass. So evenly spread categories that turn into one are still graded.

**Tests.** `a_flag_that_turns_all_no_is_refused_even_if_its_rare_third_value_stays` and `a_count_that_was_mostly_zero_and_turns_all_zero_is_refused`, in `grade`. Both were seen to fail without the fix. Each also grades a table whose arrears have fallen by three quarters.

**Cost.** A count that is truly reset for everyone needs `--accept-data-change`, and so does an update of 1,000 rows or more in which such a column is all alike.
