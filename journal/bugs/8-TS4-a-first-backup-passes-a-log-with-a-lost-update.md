# TS4. A first backup passed a log that had lost an update

A tester, a model, found it while checking the fix for X5. 7.0.0 has it too.

**Trigger.** With the nodes stopped, a store lost one batch from the middle of `updates/log/`. A backup into a new folder exited 0, and so did its restore. A new folder also passed without several other objects of a kept version, and any folder with a changed digit in a signed run's `profile`.

**Cause.** Those were compared only with the last snapshot.

**Fix.** `backup` reads the log's labels, and the whole log if they show a hole. It fails on a loss that no repair has written off. It also requires the served version's `seals`, `charter`, `strangers` and `models/versions/N`, at the bank each kept version's `alert-history` and `blanks`, and the manifest of each kept run. A signed run's profile counts as written once.

**Two leads, fixed with it.** `restore` now writes the decision log's pointer even if the log needed no put. `--since` no longer excuses `approvals/`, and excuses a version's `models/` and `baselines/` only if a later version had been published by that day.

**Open.** A first backup still passes without one of `overlay/entries/`. Revisions leap, and a loss that was collected again leaves a hole for good, so a hole proves nothing. The coordinator collects the updates again, and only receipts are lost. `a_first_backup_misses_an_entry_of_the_served_updates` is expected to fail. Nor can a store show by itself that the very last batch of its log is gone.

**Cost.** One small read for each pack, and after a repair the memory of a run's reading. Backups fail, with their snapshots saved, until a loss is repaired.

**Tests.** `a_first_backup_misses_a_batch_from_the_middle_of_the_log_until_that_is_repaired`, `a_first_backup_misses_what_every_kept_version_has`, `a_restore_puts_back_the_pointer_to_a_decision_log_that_has_survived` and `the_first_day_that_is_kept_excuses_only_the_versions_that_had_been_replaced_by_then`.
