# N19. `reasons` cited an erased update that the version had never scored

Found by an independent tester who checked the promises on real processes.

**How it showed.** Payroll updated a customer, the bank erased them, and payroll's sweep moved the row to its archive. The bank added them again, and a later version scored them from payroll's table.
Payroll's reasons under that version quoted the erased row.

**Cause.** The search for a customer's row read the whole archive, also what had been dropped before the version was served.

**Fix.** Rows are archived under the version that was served when they were dropped, so the search passes over the folders of earlier versions.

**Test.** `sweeping_levels_the_log_off_and_the_archive_explains_the_past_until_it_expires`, in `updates`, has a further check.

**Cost.** None.

**Heirs.** `an_erased_update_is_not_cited_under_a_later_version_that_scores_the_tables_row` is this history, on real processes.
