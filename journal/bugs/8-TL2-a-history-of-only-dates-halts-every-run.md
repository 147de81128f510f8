# TL2. A history of nothing but dates halts every run

A tester, a model, found it while checking the fix for TE1, which caused it. It is open, and has no test yet.

**Trigger.** A member's only feature in a dated history is a date. `train` halts with "it has data on none of the roster's customers", and blames `customer_id`. `--accept-data-change` passes one run only.

**Cause.** Columns of dates are left out by making their cells null (`data/preprocessing/dates.rs`), so the member has no record, and the guard for wrong IDs fires.

**What to try.** Judge the IDs by the rows that the table has, and name the dates if nothing else is left.
