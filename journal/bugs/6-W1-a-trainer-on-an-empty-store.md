# W1. A trainer on an empty store signed a version, and skipped the check of its data

**Found by** a tester (a model) of training.

**How it showed.** One trainer restarted before its store was mounted. A shuffled table was then published with no warning, and about 650 of 3,933 actions changed. With the store mounted again, the served version's towers were not in it. The check was also skipped in the training that mends a lost store.

**Cause.** The trainer took any folder for the store, and a store with no signatures for a new member's.

**Fix.** If a trainer's store lacks the version that its member signed for the served one, the coordinator asks the member's other trainers and its embedders what their stores have. The trainer is seated only if one of them answers, and none has more. Otherwise its standby is tried, or the run pauses and says why. A table that was read ahead is read again if the store has changed meanwhile.
The bank now names the served run only to the members that are in it, so a trainer knows when it should have a profile. Each trainer keeps the newest on its disk, and warns if that is lost too. The bank warns likewise if it has lost a member's count of records.

**Test.** The first three in `training/unmounted.rs`.

**Cost.** A new call, `Holdings.Signed`, made only when a store lacks the served version. The training after a loss needs one more of that member's nodes to be up, if any is listed. A trainer's disk holds the binned cells of 1,024 customers between runs.
Before the first version, or with the store unmounted at all of a member's nodes, nothing can tell a bare mount point from the store.

**A whole machine.** A tester (a model) of the clients found that a trainer and an embedder on one bare mount point vouched for each other while the member's other machine was silent. If the store has no version at all, every listed trainer and embedder must now answer. We first demanded that of an old store too, and `a_run_that_begins_just_after_a_members_store_is_put_back_ends_by_itself` hung. So after a true loss, a dead one must be forgotten before `train` goes on. The test is `two_nodes_on_one_empty_folder_do_not_vouch_for_each_other_while_others_are_away`.

**Reason codes.** The same tester found that such a trainer's refusal to release codes was final. Its standby is now asked too. The test is `a_trainer_without_its_store_withholds_no_code_that_its_standby_can_give`.
