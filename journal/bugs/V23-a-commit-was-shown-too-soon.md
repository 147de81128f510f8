# V23. `committed_step` fell after `restore-ledger`

**How it showed.** Found by the review of 1.0.0. The bank's store was down as step 60 was committed, and `status` said 60. The ledger was then put back and repaired from the store's copy, and `status` said 50.

**Cause.** A commit goes to the ledger first and to the bank's store second, and `status` showed it after the first.

**Fix.** Once the store has a commit, the leader says so under the ledger's key `copied`, and `restore-ledger` does the same. Until then `status` shows the commit before, which is always in the store.
The pulse could not carry this, since a new leader and a repair both begin it afresh. Nor could `status` ask the store, since it must not fall while the store is down.

**Test.** `training::put_back::a_commit_is_not_shown_while_a_restore_of_the_ledger_could_take_it_back`. The helper `Trial::committed` now also waits until `status` shows the step.

**Cost.** Each commit takes one more small write to the ledger, and `status` one more read during training.
