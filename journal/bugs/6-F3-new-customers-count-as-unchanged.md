# F3. `max_changed_actions` counted new customers as unchanged

**Found by.** A tester (a model) of a lender's work.

**How it showed.** 800 of 1,000 applicants had been added since the bank's table. The gate measured 13.8% and passed a limit of 25%, and 73.4% then got another action.

**Cause.** Neither side of the comparison knew those customers, so both referred them. Erased customers watered the share down alike.

**Fix.** They are left out, and the report counts them as `left_out`. If that leaves too few, the gate cannot be measured, and fails.

**Test.** `intake::candidates::applicants_whom_the_candidates_tables_lack_do_not_water_the_changed_actions_down`, seen to fail without the fix.

**Cost.** A bank whose applicants are nearly all missing from its table has its nights rejected under this gate. A token all of whose applicants are left out is not judged.

**Added applicants.** Under the same towers, their served embeddings are tried on the candidate's heads and charter. That shows no change in a member's table, so they are judged as a group of their own, and water nothing down. The test is `a_refresh_that_changes_only_added_applicants_actions_is_rejected`, seen to fail without it.

**Under new towers.** No member has embedded those customers with them before the version is published, and asking for them would tell the members who has applied. So the gate passes only if it would pass were all their actions to change, overall and for each token. If that alone fails it, it cannot be measured, and only a person can waive it. `so_is_a_training_that_changes_only_added_applicants_actions` failed before.

That can reject a sound training, if the limit is tight or one token's applicants are mostly newer than the bank's table. A fresh export cures it. Failing whenever any applicant is untried would reject nearly every training. Sealing all added customers would be exact, but changes what a version is, and was not built.
