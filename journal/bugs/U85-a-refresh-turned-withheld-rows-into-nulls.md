# U85. `refresh --accept-data-change` turned withheld rows into nulls

An independent tester read this from the fix of [N24](N24-a-rollback-reads-a-lacking-column-as-null.md), and a test then showed it on real processes.

**How it showed.** A member was missing for a customer whose update the version could not read. After a refresh that accepted a change in its data, the customer was scored on a null there, with nobody missing.

**Cause.** Any run with that option accepted the nulls. But only a `train` halts on such an update, so the operator of a refresh had never been told of it.

**Fix.** A run that keeps the served preprocessing only carries on what was accepted before.

**Test.** `a_refresh_that_accepts_a_change_of_data_turns_no_withheld_row_into_nulls`, in `intake/nights.rs`, was seen to fail without the fix.

**Cost.** None.
