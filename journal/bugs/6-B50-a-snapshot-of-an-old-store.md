# B50. A backup of a store that had gone back passed for the best

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Payroll's store went back by a version and three updates, and the scheduled `backup` ran first. `restore` then succeeded and put nothing back, although the snapshot before had everything.

**Cause.** `restore` took the newest snapshot unless it had no version at all.

**Fix.** It refuses if an earlier snapshot has a later version, or the same version and a later position in the log of updates, and names both. The backup is still made, since it may have the only copy of something new.

**Test.** `a_snapshot_of_a_store_that_had_gone_back_does_not_pass_for_the_best`, seen to fail without the fix.

**Cost.** `restore` reads the lists of all snapshots of the newest version.

**Since then.** A later update or a training could hide the loss. [7.0.0 fixed that](7-B50-a-snapshot-that-lacks-updates.md).
