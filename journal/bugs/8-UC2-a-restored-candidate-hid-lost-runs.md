# UC2. A candidate in the restored backup hid the loss of later runs

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** The bank's store is backed up while a candidate waits for approval. Later tables replay ten customers. The store and the ledger are lost, and the bank approves the restored candidate again. All ten were then certified, with no warning.

**Cause.** Any new run that was served passed for one that had made up for the lost versions. This one had been examined before they existed.

**Fix.** A run records what was forgotten when it was examined. It halts before it is signed if more has been forgotten since, unless that is only its own version. The record keeps the loss until a run that knew of it is served.

**Cost.** Such a candidate must be trained again.

**Test.** `intake::alert_repairs::a_candidate_that_comes_back_with_a_backup_is_not_served_in_place_of_the_lost_runs`.
