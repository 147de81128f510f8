# X59. A restore of the ledger and the store forgot peaks that a disk had

A tester, a model, found it in 7.0.0.

**Trigger.** Version 2 found ten customers risky and was lost with the store and the ledger. Their replays were then certified.

**Cause.** Only versions in the restored record were looked for, and the coordinator deleted the lost one's bundle from its disk.

**Fix.** The copy of the standing alerts names its version, and the disk keeps bundles of later runs than the record's. The next run reads that version's seals, and warns. Otherwise it doubts everyone, as in X60.

**Cost.** Only the leader's disk serves for the seals. If several runs are lost, everyone is doubted (TR6).

**Test.** `intake::alert_repairs::a_coordinators_disk_gives_back_the_peaks_of_a_version_that_the_record_has_lost`.
