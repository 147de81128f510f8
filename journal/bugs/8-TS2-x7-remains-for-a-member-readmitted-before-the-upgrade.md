# TS2. X7 remained for a member that was admitted again before the upgrade

A tester, a model, found it while checking the fix for X7.

**Trigger.** A member was expelled and admitted again with an empty store under 7.0.0. After the upgrade it went on backing up into the same folder, and then lost its store. `restore` refused the newest snapshot, and advised one from the former membership first. After that and a refresh, 49 of 50 customers were scored on that membership's rows.

**Cause.** Only a run that admits a newcomer gives a log its identity, so both logs were 0.

**Fix.** The snapshots do tell. A member's later store has begun anew if all its versions are later, it [shares no lasting object](8-UL5-a-lost-log-passed-for-a-new-store.md) with the earlier one, and its log neither has nor misses a batch of any stream in the earlier one. A store that had only lost those batches would have them back from a journal, or have noted them under `updates/missed`. `restore` advises no snapshot from before such a beginning, and `backup` does not hold the store to one.

We did not file the identity at the upgrade, as first planned. That needs a run, and the store may be lost before there is one.

**What still passes.** `restore --snapshot` of the former membership is obeyed, since the same signs fit a store that was lost with every node that knew of its updates.

**Cost.** None.

**Test.** `the_backups_of_a_member_that_an_earlier_release_admitted_again_are_told_apart`.
