# TS4. A first backup passes a log that has lost an update

**Open.** A tester, a model, found it while checking the fix for X5. 7.0.0 has it too.

**Trigger.** With the nodes stopped, a store loses one batch from the middle of `updates/log/`. A backup into a new folder exits 0, and so does its restore. Then every answer is degraded, and `refresh` pauses on the loss. In 7.0.0 the refresh pauses too, but the answers stayed full. An operator who has deleted the old folder has lost the batch.

A new folder also passes without a kept version's `signed/N`, `overlay/entries/*` or `models/versions/N`, or the served run's `alert-history`, `seals`, `charter`, `blanks` or `strangers`. In any folder, a changed digit passed in a signed run's `profile`.

**Cause.** `regress::with_lost_batches` compares only with the last snapshot, and `records::named` knows nothing of the log.

**What we would do.** Have `backup` read the log as a trainer does, and fail on `Index::gap`. A gap in a stream's numbers alone will not do, since a loss that was repaired leaves one for good. Add the other kinds to `records::named` wherever a manifest implies them. Until then the runbook says to back up into the old folder first.

**Test.** `a_first_backup_misses_a_batch_from_the_middle_of_the_log` is expected to fail.
