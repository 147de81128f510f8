# X5. `backup` and `restore` succeeded without a file of the served version

**Found** by a tester, a model, in 7.0.0. After a restore every application was refused, while the file lay in the backup's folder.

**Cause.** A backup judged only the objects that it had listed.

**Fix.** A snapshot is held to what the store's records name, and to the last snapshot for whatever no node can have deleted. What is missing is treated as damaged: the snapshot gets the folder's copy, and the backup fails. `restore` completes an earlier release's snapshot in the same way. See [the design](../judging-a-snapshot.md).

**What still passes.** A first backup into a folder does not miss what no record names, such as a version's list of customers' IDs.

**Cost.** The records are read once more from the backup's folder. A store that was lost and filled by a training now fails its backups until it is restored, or `--accept-losses` is given once.

**Tests.** `backups_of_losses::each_kind_of_object_that_is_removed_or_altered_fails_the_backup_and_is_restored`, `a_first_backup_misses_each_part_of_a_kept_version`, and for sound stores `stores_are_backed_up_without_complaint_while_versions_are_made_and_tidied_away`.
