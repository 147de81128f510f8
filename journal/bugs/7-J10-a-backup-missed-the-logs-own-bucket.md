# A backup missed the decision log's own bucket

**Trigger.** The bank's nodes have `decision_log_url`, and the configuration that `backup` is given does not.

**Cause.** Nothing in the first bucket showed that there was a second, so the snapshot lacked the log and passed for whole.

**Fix.** Before its first put to the log's bucket, a process notes that bucket in the store's `decision-log-url`. A backup without the setting fails if it finds that object. No snapshot has it, since a restore may go to other buckets.

**Cost.** One read for each process that writes the log, and one for each backup.

**Test.** `a_backup_that_is_not_told_of_the_decision_logs_own_bucket_fails`.
