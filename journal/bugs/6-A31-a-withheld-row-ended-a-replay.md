# A31. A member ended a `replay` by leaving an added customer out for two nights

**Found by** a tester (a model) of the core.

**How it showed.** Payroll's table lacked 20 added customers who had a `replay`, so their rows were withheld. When both tables had them, all were certified approvals.

**Cause.** A withheld row took the peak over, so it was no longer owed. But a run reads only the peaks of rows that have changed.

**Fix.** A peak stays owed until a row has been judged by it.

**Test.** `a_replay_outlasts_the_versions_in_which_its_member_withholds_an_added_customers_row`, seen to fail without the fix.

**Cost.** None. While the row is withheld, answers name the member as missing, and do not show the alert.
