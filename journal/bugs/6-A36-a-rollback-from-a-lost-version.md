# A36. A rollback from a lost version ended a `replay`

**Found by** a tester (a model) of the fixes.

**How it showed.** Under version 1, an update raised a `replay`. The bank made a backup, refreshed, restored the backup, and rolled back. The customer became a certified approval, with no warning.

**Cause.** A rollback takes alerts from the version that it replaces. Version 2's history was lost, and its file of peaks had only those that rose under it.

**Fix.** `replaced::legacy_of` reads on to the version before, for as long as a version or its history is lost. Runs and rollbacks both use it, and a rollback does so before it is served. A version that has lost only its entries still hands on what its history has.

**Test.** `an_alert_on_an_update_outlasts_a_rollback_from_a_version_that_the_store_has_lost`, which was expected to fail.

**Cost.** Such a rollback waits for one more pass over a version. An alert that the lost version had cleared can return.
