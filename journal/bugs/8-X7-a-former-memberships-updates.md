# X7. `restore` sent a readmitted member to a snapshot of its former membership

**Found** by a tester, a model, in 7.0.0. The old updates were then served over today's table, and certified.

**Cause.** Nothing told a log that was begun anew from one that had been lost, so the newest snapshot seemed to lack updates.

**Fix.** When a run admits a member whose store has signed nothing, the bank's record notes the next version as that log's identity. The member files it before it signs, and its embedders remember it. A store that has signed an earlier version holds a former log. Snapshots are compared within one identity, `restore` does not mix two, embedders do not read a former log, and a run halts on one.

Only the bank can know: to the member, an admission on an empty store looks just like a training after a lost store, whose old backup must still count. Putting the identity in each batch would have changed the log's format, and left its index and notes unguarded.

**What still passes.** A readmission under 7.0.0 or before has no identity, so start a new folder of backups.

**Cost.** Two small listings when an embedder starts or hears of a version.

**Tests.** `onboarding::readmission`, and `snapshots_are_compared_and_restored_only_within_one_log` in `cluster`.
