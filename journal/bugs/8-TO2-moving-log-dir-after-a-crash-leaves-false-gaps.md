# TO2. Moving `log_dir` after a crash leaves false gaps

**Found** by a tester, a model, in 7.0.0. The log's folders were moved to another device after a crash. Every decision reached the store, but the streams stayed `unclosed`, `decisions --check` failed, and the bank's backup needed `--accept-gaps`.

**Cause.** An unfinished segment with another inode reads as `End::Copied`, so no copy can vouch for the stream's end.

**Open.** A copy that was made after the crash is, byte for byte, a backup that was made just before more decisions came. The model's flaw `BackupVouches` shows that believing it hides real losses. What is left to try is that a node moves its own files when `log_dir` changes. Until then the manual says to stop the node in order first.

**Test**, which is expected to fail: `surviving_log::a_log_that_moves_to_another_device_after_a_crash_has_no_gap`.
