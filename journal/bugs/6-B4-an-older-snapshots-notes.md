# B4. Restoring the newest snapshot kept an older one's notes

**Found by** a tester (a model) of the operator's tools.

**How it showed.** After a lost store, `restore --snapshot 1` and then `--snapshot 2` left `described/shapes` as in the first, and the member took no updates.

**Cause.** A note counted as later than the snapshot's if its file's date was, and the first restore had set that date to now.

**Fix.** A note is not later if an earlier snapshot has its very bytes. That needs no dates, so it holds in a bucket too.

**Test.** `a_later_snapshot_replaces_the_notes_that_an_earlier_one_has_just_restored`.

**Cost.** A restore that meets such a note reads every earlier snapshot's list. A note that was copied back by other means, from a moment that no snapshot has, still goes by its date.

**In two folders.** A tester (a model) of the operator's tools found the same with backups in two folders, which share no snapshots. A store whose highest version is below the snapshot's is now taken for an older copy, whatever its notes' dates. The test is `so_does_one_of_a_later_version_in_another_folder`. Two folders with the same version still go by the dates.
