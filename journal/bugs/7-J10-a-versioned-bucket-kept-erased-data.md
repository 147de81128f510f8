# J10. The write-once bucket that we advised kept erased data, and slowed every update

**Found by** a tester (a model) of the stores.

**Trigger.** A store on a bucket with Object Lock. Deleted bundles stay readable under their versions, and `doctor` says nothing. Each commit leaves two delete markers for good, and every later commit lists past them.

**Cause.** The decision log, which should be write-once, shared a bucket with all that must be erased. Commits listed the claims and the log from their beginnings, and each put listed its folder too.

**Fix.**

- `decision_log_url` gives the log a bucket. The store routes by name, so readers, backups and restores need no change. It also reads the log in the first bucket, so nothing is moved.
- `doctor` deletes a probe, and fails if that leaves a marker. That needs no right to read the bucket's settings.
- A commit lists from a start that follows the joins. [S40](6-S40-garage-walks-deleted-names.md) had given that up, since slow commits, journals and restores write below any start. Now a slow commit is numbered again or named by a later batch, a look that misses anything lists everything, and a listing in the background finds the rest.
- The listing after a put guards against SeaweedFS alone, so servers that are known to be others go without.

**What failed.** With the start alone, an update on MinIO still took 8.9 s after 86,400 commits' markers, against 0.18 s before them. The listing after each put was the rest. Without that it took 2.5 s against 0.36 s, while the sweeps never ended. With a rest after each slow sweep it took 1.0 s against 0.63 s. Each is one run on a very busy machine, and the last had its data in memory.

**Cost.** An erasure's copy or a note takes one more listing. Every 10 s an embedder makes two more, and a sweep of everything, which comes less often where it is slow. With two buckets, each listing or deletion in the log takes two calls. A restored batch that nobody names is found only by the next sweep.

**Test.** In `updates`, all of `skipping`. In `late_puts`, `the_decision_logs_own_bucket_gets_only_the_log_and_is_backed_up_and_restored_with_the_rest`. In `doctor`, `a_bucket_with_versioning_fails_and_so_does_a_decision_log_out_of_reach`.

**What is left.** A commit walks the names that were deleted since the last join, of up to 256 commits, and a dead embedder's claim holds the start until its IDs are retried or expire. Garage's listings run on past their prefix, so there the claims' listing still walks the log's deleted names, which is S40. The bank's additions of customers list their claims of room from the beginning.
