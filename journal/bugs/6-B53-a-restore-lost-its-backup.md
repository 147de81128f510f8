# B53. A restore whose backup went away passed for finished

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The backup's disk dropped out during a restore, which failed, but removed `unfinished-restore`. The next backup was of the half-restored store, as in B41.

**Cause.** Files that were out of reach counted as lost, and a restore that has put back all that it can is finished.

**Fix.** It is finished only if its snapshot is still there. If the disk was away only for a moment, the restore still fails, and B50's check is what guards the next one.

**Test.** `a_restore_whose_backup_is_unmounted_meanwhile_counts_as_cut_short`, seen to fail without the fix.

**Cost.** One listing of the snapshots.
