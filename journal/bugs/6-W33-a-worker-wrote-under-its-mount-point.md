# W33. A bank's worker wrote under its bare mount point

**Found by** a tester (a model) of [W1](6-W1-a-trainer-on-an-empty-store.md)'s fix.

**How it showed.** A worker whose store was not mounted stored a run's objects in the empty folder. `doctor --config` passed it.

**Cause.** Some tasks read nothing from the store before they write, so nothing made them fail.

**Fix.** Each task says whether the employer's store has a signed version or a copy of the ledger, which no task writes. If so, a worker whose store has neither refuses it, and it goes to another worker or the employer. `doctor --config` asks a worker's trainers, and fails a store that has no version while theirs has.

**Test.** `a_banks_worker_on_an_empty_folder_stores_nothing_there_and_fails_the_doctor`. The worker in `a_worker_that_cannot_see_the_shards_has_none_deleted` now sees the signed versions too, so that it still takes the task.

**Cost.** One listing for each task at a worker. Before the first version only the bank's store can be told from a mount point.
