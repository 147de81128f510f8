# TS4. A first backup passed a log that had lost an update

A tester, a model, found it while checking the fix for X5. 7.0.0 has it too.

**Trigger.** With the nodes stopped, a store lost one batch from the middle of `updates/log/`. A backup into a new folder exited 0, and so did its restore. A new folder also passed without several other objects of a kept version, and any folder with a changed digit in a signed run's `profile`.

**Cause.** Those were compared only with the last snapshot.

**Fix.** `backup` reads the log's labels, and the whole log if they show a hole. It fails on a loss that no repair has written off. It also requires the served version's `seals`, `charter`, `strangers` and `models/versions/N`, at the bank each kept version's `alert-history` and `blanks`, and the manifest of each kept run. A signed run's profile counts as written once.

**Two leads, fixed with it.** `restore` now writes the decision log's pointer even if the log needed no put. `--since` no longer excuses `approvals/`, and excuses a version's `models/` and `baselines/` only if a later version had been published by that day.

**The bank's entries.** A first backup also passed without one of `overlay/entries/`, which costs receipts. Revisions leap, so a hole proves nothing, but each entry names the digest of the one before. `backup` now checks that across every hole among the entries that a kept version needs. It holds the newest to the ledger's head, and to the floors on the disks of the bank's nodes on its machine.

**What still passes.** A leader that collects the updates anew writes off the holes before that, as a repair does in a member's log. Otherwise every backup after a restore would fail. Nor can a store show by itself that the very last batch of its log is gone, or its newest entry if neither the ledger nor a disk is at hand.

**Cost.** One small read for each pack of updates, one call to the ledger, and after a repair the memory of a run's reading. Backups fail, with their snapshots saved, until a loss is repaired.

**Tests.** `a_first_backup_misses_each_entry_of_the_served_updates_until_they_are_collected_anew`, `a_first_backup_misses_a_batch_from_the_middle_of_the_log_until_that_is_repaired`, `a_first_backup_misses_what_every_kept_version_has`, `a_restore_puts_back_the_pointer_to_a_decision_log_that_has_survived` and `the_first_day_that_is_kept_excuses_only_the_versions_that_had_been_replaced_by_then`.
