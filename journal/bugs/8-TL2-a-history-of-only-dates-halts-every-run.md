# TL2. A history of nothing but dates halts every run

A tester, a model, found it while checking the fix for TE1, which caused it.

**Trigger.** A member's only feature in a dated history is a date. `train` halted with "it has data on none of the roster's customers", and blamed `customer_id`. `--accept-data-change` passed one run only.

**Cause.** Columns of dates are left out by making their cells null (`data/preprocessing/dates.rs`), so the member had no record, and the guard for wrong IDs fired.

**Fix.** Runs and `doctor` refuse the history for what it is, and say what to export. To train on would make a member that knows nothing a full voter, with no record of anyone.

**Cost.** 7.0.0 trained on such a history, with the doubled risks of X35.

**Test.** `columns_of_dates::a_members_history_of_nothing_but_dates_is_refused_as_that`.
