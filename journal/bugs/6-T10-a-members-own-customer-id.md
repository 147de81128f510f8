# T10. A member's own `customer_id` was taken for the consortium's

**Found by** a tester (a model) of members' files.

**How it showed.** With `id = "party_key"`, 100 deletions that had only the member's own `customer_id` changed 85 other customers.

**Cause.** Plain rows were refused only if `ignore` listed that column, and an embedder cannot see the table.

**Fix.** A run that reads such a table leaves a mark in the member's store, and embedders then read no update by `customer_id`. A grader keeps the same fact. A note in the bins would have missed a column that a `refresh` first meets, and refusing the table would have stopped sound nights.

**Test.** `tables::an_update_is_not_read_by_a_customer_id_that_is_the_members_own` was seen to fail without the fix.

**Cost.** An embedder whose description has another `id` reads the store once more for each update. The mark is first made by the run that follows an upgrade, and stays.
