# A backup during a training could pause it for good (B8)

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A backup overlapped a training, whose checkpoints then filled a member's quota. The run stayed paused after the backup had ended, also through a restart of every node.

**Cause.** A backup holds deletions up. Old checkpoints were deleted only after the next commit, which needed room for a new one.

**Fix.** Each term begins by having everyone delete the checkpoints that no commit needs.
A run's last clean-up was held up too, until the next run had ended, or for good if each night's backup met each night's run. A node whose store is being backed up now says so, and the leader asks again every 10 s. A restore's hold brings no repeat, since it may be bringing a later version's files.

**Test.** `the_checkpoints_that_a_backup_has_held_are_deleted_when_a_term_opens` and `a_clean_up_that_a_backup_has_put_off_follows_it_without_another_run`.

**Cost.** One message to each member in a term that resumes. While a clean-up is put off, the other members repeat theirs.
