# TO1. A version's number is used again, though the surviving log names it

**Found** by a tester, a model, in 7.0.0. Every store, disk and ledger was lost, and the decision log's own bucket survived. After a restore from backups of version 1, `train` made another version 2. Nothing warned, and `explain` took a true decision of the first version 2 for a false record.

**Cause.** Nothing of the floor lies in the log's place, and neither `restore` nor `restore-ledger` looks at the versions in the surviving streams.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `open_bugs::a_version_that_the_surviving_decision_log_names_is_not_used_again_after_a_restore`.
