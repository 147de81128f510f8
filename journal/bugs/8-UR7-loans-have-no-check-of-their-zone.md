# UR7. Loans and a grader's labels have no check of their zone (open)

**Found** by a tester, a model. If their dates are local midnights that were turned to UTC, those of a month's first day get rows that are a month too old. Nothing leaks. A grader whose labels were all so dated had an AUC of .69 in place of .99.

**Cause.** Only a history's starts are checked. The loans obey the bank's `zone`, and the labels obey none.

**Test**, which is expected to fail: `loans::loans_whose_local_midnights_were_turned_to_utc_are_refused_until_their_zone_is_stated`.
