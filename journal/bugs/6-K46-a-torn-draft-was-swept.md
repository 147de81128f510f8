# K46. A test lost the torn file that it looked for

**Found by** the suite, once, at a load average of about 100.

**How it showed.** `a_trainer_dies_halfway_through_writing_a_table_a_checkpoint_and_a_seal` found no write that was cut short.

**Cause.** By reading: any put sweeps a store's orphaned drafts. The test paused the standby for that reason, but not the embedders, which share the store.

**Fix.** The test pauses them too. Its assertions are unchanged.

**Test.** The same. K46's own three tests have not been looped.

**Cost.** None.
