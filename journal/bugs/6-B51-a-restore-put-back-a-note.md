# B51. `restore` put an older note over one that a node had just written

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A refresh read payroll's table in a new way while a slow restore ran. The restore set `described/` back, and the embedders refused updates.

**Cause.** It judged a note by the date that it had when the restore began.

**Fix.** It reads the date again when it finds that a note differs.

**Test.** `a_note_that_is_rewritten_while_a_restore_runs_does_not_go_back`, seen to fail without the fix.

**Cost.** One listing for each such note. A note that really is older can still be rewritten between that listing and the put, since not every store has a conditional put.
