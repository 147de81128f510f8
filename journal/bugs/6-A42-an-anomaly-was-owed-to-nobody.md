# A42. An update's `anomaly` ended if its member missed a rollback, or its entries were lost

**Found by** a developer (a model), by reading, and then on real processes.

**How it showed.** Payroll forged ten rows, and all had an `anomaly`. Its embedders missed a rollback to a version whose table had many such rows, and when they returned none had one. With the embedders up, all ten stayed. Added customers lost theirs in the same way when the store lost such a version's entries.

**Cause.** An `anomaly` crossed only at a switch, from one loaded version to the next. Only peaks were [owed](../what-the-alerts-remember.md) after that.

**Fix.** Disputed views are owed too. They are read from the versions that rollbacks have replaced, and the files of peaks record those that a version has taken over. A row takes its own when it is sent, and a run takes in those of a member that is behind.

**Test.** The three in `intake::disputes`.

**Cost.** 19 bytes in the file for each such row. If the entries and every disk are lost, the row has [a `replay`](6-K12-lost-peaks-end-a-replay.md) in its place.
