# X23. A candidate that was set aside kept erased customers' data

**Found** by a tester (a model) in 7.0.0. Eight versions after an erasure, the bank's store had the customers' IDs and embeddings, and each member its table, under the candidate's run.

**Cause.** That run counted as kept for as long as nobody decided.

**Fix.** Its rows stay only while some kept version is older than it, which is the timetable of any version. After that only its weights stay: the members' towers and bins, and at the bank its heads and a note of what they learned from. An approval seals today's tables under those, as `refresh --weights-of` does.

We first meant to delete the rows as soon as the candidate is set aside. But `monitor --challenger candidate` reads them.

**Cost.** After `keep_versions` nights, the candidate can no longer be a challenger or be scored. Its report stays, and it can still be approved.

**Test.** `training::forgetting`.
