# TS3. `backup` called a forgotten version lost

A tester, a model, found it. The fix for X5 had caused it.

**Trigger.** `explain_days` is short. Between two backups come a rollback, two refreshes, and a larger `keep_versions`. Every member's `backup` then failed on `signed/1-…`, which had rightly expired.

**Cause.** A version counted as kept if it was among the latest by today's charter and its run still had objects. Those were there for the rollback's version.

**Fix.** A run's objects speak only for the last version that has that run. An earlier one is still missed by its note in `retired/`.

**Cost.** None worth measuring.

**Test.** `a_version_may_be_forgotten_while_a_rollback_still_uses_its_run`.
