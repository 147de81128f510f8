# V28. A run's number is given out again after a restore

This bug is open.

**How it showed.** An independent check put the ledger and the bank's store back to before a run, under load. The next `train` got that run's number, so a client that polled `status` saw the same run at a lower
`committed_step`. No model or answer was affected. Members file their tables by run too, and nobody has tested what a second run of one number does to `reasons`.

**Cause.** Runs are numbered from the ledger's record. The floor that gateways and embedders keep has the version, the revision and the positions, but no run.

**A fix to try.** Have each trainer return the highest run that it has begun, and number the next run above the second highest of those, as the floor does for versions.

**Test.** `v28_a_restore_gives_a_run_number_out_again` in `known_issues`, which is expected to fail.
