# A backup during a training could pause it for good (B8)

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A backup overlapped a training, whose checkpoints then filled a member's quota. The run stayed paused after the backup had ended, also through a restart of every node.

**Cause.** A backup holds deletions up. Old checkpoints were deleted only after the next commit, which needed room for a new one.

**Fix.** Each term begins by having everyone delete the checkpoints that no commit needs. A run's last clean-up, which a backup can hold up too, is still only repeated after the next run.

**Test.** `the_checkpoints_that_a_backup_has_held_are_deleted_when_a_term_opens`.

**Cost.** One message to each member in a term that resumes.
