# W6. A worker that could not see the store had sound shards deleted

**Found by** a tester (a model) of training.

**How it showed.** One worker lost its mount in mid-run. It reported the table's shards as lost, the trainer deleted them from the sound store, and the run halted.

**Cause.** An absent shard was a task's result, wherever the task ran.

**Fix.** At a worker it is a failure, so the task goes on to the trainer, which looks in the store that it would delete from.

**Test.** `a_worker_that_cannot_see_the_shards_has_none_deleted`.

**Cost.** A shard that is really damaged is read up to three times. A worker may still write under a bare mount point. The trainer or the coordinator then misses those objects, and the term is tried again.
