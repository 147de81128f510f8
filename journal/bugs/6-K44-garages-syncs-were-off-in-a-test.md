# K44. The test of two sites turned Garage's syncs off

**Found by** a reading of the project's history for loosened tests.

**How it showed.** The test rewrote each server's configuration, so it did not run what `deploy/garage.toml` prescribes.

**Cause.** Garage had fallen behind on a disk that other tests kept busy.

**Fix.** The test is as it was before that change. Nothing in the system changed.

**Test.** `each_site_is_lost_in_turn_and_returns_with_old_or_empty_disks_and_nothing_is_lost`. It passed in under three minutes on a busy machine. On two cores that it shared with other tests, it had not ended when it was stopped after four.

**Cost.** None but the test's time.
