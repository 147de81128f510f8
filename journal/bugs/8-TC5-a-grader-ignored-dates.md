# TC5. A grader learned dated loans from today's rows, and dropped a history's dates

**Found by** a tester, a model, in 7.0.0.

**Trigger.** `grade fit` got today's table, and labels with each loan's `month`. It printed an AUC of .930 where the history gives .702. `grade apply` on a history without its TOML file wrote 293,723 undated rows for 13,158 customers.

**Cause.** `fit` read `month` only for a dated table, and `apply` never looked for repeated IDs.

**Fix.** `fit` refuses labels with months for an undated table, unless they are that table itself. `apply` refuses two grades for one ID in an undated table. Both name the history's TOML file. `grade reasons` now refuses a dated table too.

**Cost.** One pass over the sorted IDs.

**Test.** In `grade`'s `histories`: `labels_with_months_are_refused_for_a_table_without_dates`, and `a_history_is_refused_without_its_description_and_gives_no_reasons`.
