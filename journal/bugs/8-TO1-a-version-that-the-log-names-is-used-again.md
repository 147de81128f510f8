# TO1. A version's number is used again, though the surviving log names it

**Found** by a tester, a model, in 7.0.0. Every store, disk and ledger was lost, and the decision log's own bucket survived. After a restore from backups of version 1, `train` made another version 2. Nothing warned, and `explain` took a true decision of the first version 2 for a false record.

**Cause.** Nothing of the floor lies in the log's place, and neither `restore` nor `restore-ledger` looked at the versions in the surviving streams.

**Fix.** `restore-ledger` reads the last answers of the latest 32 streams, and takes every number up to the highest as spent. We weighed a note of each version in the log's place, but every roll-out would then wait for that bucket, and it would say nothing of what 7.0.0 logged.

**Cost.** The repair reads up to 32 files, and fails while the log's bucket gives errors. A ledger and a store that go back to the very same moment need no repair, so nothing then reads the log.

**Test.** `surviving_log::a_version_that_the_surviving_decision_log_names_is_not_used_again_after_a_restore`.
