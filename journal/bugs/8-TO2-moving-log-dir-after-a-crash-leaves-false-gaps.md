# TO2. Moving `log_dir` after a crash leaves false gaps

**Found** by a tester, a model, in 7.0.0. The log's folders were moved to another device after a crash. Every decision reached the store, but the streams stayed `unclosed`, `decisions --check` failed, and the bank's backup needed `--accept-gaps`.

**Cause.** An unfinished segment with another inode reads as `End::Copied`, so no copy can vouch for the stream's end.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `open_bugs::a_log_that_moves_to_another_device_after_a_crash_has_no_gap`.
