# B22. Backups made during a training restored to a consortium that refused everything

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The bank backed up during a training, and the members seconds later. After a restore of all, every application was refused for too few members, though all had the served version.

**Cause.** A member that remembers more of the ledger's chain than the gateway has read is not present, and the chain has a run's commits too.

**It is no bug, and its fix is undone.** That fix kept such a member present if it had signed no later version. A review (by a model) found that this weakened a promise: with the ledger and the bank's store both old, members refuse to count as present, and every gateway refuses. A bank that has lost commits is such a case.
The promise about backups asks only that the documented steps bring the consortium back, and they do. Scoring resumes as soon as the members delete `chain/`, with no new training. They had to do that under the fix too, before any run.

**Test.** `if_the_banks_backup_of_a_training_is_the_oldest_scoring_resumes_once_the_members_forget` requires the refusal, and then the same answers as before. It fails with the fix in place.

**Cost.** After such a restore, scoring waits for that step. Making the bank's backup last avoids it.
