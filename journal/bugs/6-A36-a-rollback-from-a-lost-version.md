# A36. A rollback from a lost version ends a `replay` (open)

**Found by** a tester (a model) of the fixes.

**How it showed.** Under version 1, an update raised a `replay`. The bank made a backup, refreshed, restored the backup, and rolled back. The customer became a certified approval, with no warning.

**Cause.** By reading: a rollback takes alerts from the version that it replaces. Version 2's history is lost, and its file of peaks has only those that rose under it.

**Fix.** None has been tried. A training now reads them from version 1 ([K12](6-K12-lost-peaks-end-a-replay.md)), and `overlay/replaced.rs` should do the same.

**Test.** `an_alert_on_an_update_outlasts_a_rollback_from_a_version_that_the_store_has_lost` is expected to fail.

**Cost.** None.
