# UR7. Loans and a grader's labels had no check of their zone

**Found** by a tester, a model. If their dates were local midnights that had been turned to UTC, those of a month's first day got rows that were a month too old. A grader whose labels were all so dated had an AUC of .69 in place of .99.

**Cause.** Only a history's starts were checked.

**Fix.** Both get [the same check](8-UZ5-one-odd-start-still-turns-the-zone-check-off.md). The labels do not take the history's `zone`, since they come from the bank and the history is the member's. `--labels` takes a TOML file that states theirs.

**Cost.** Such files are refused until their zone is stated.

**Test.** `loans::loans_whose_local_midnights_were_turned_to_utc_are_refused_until_their_zone_is_stated`, and the same for labels in `histories`.
