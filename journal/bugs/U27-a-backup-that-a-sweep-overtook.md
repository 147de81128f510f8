# U27. A backup lacked updates that were acknowledged before it began

Found by an independent tester of the operator's tools.

**How it showed.** The runbook said to copy each store after each version, which is just when the log is swept. `rsync` listed the loose segments, the sweep packed and deleted them, and the backup had neither them nor the pack.
After a restore on empty disks, the operator handed in everything since the backup, and a customer who had been erased before it was scored again.

**Cause.** No single pass over a store that is being compacted is sure to see a whole log.

**Fix.** The runbook's procedure has changed. An object is deleted only after the pack that replaces it, and the mark that says so, are durable. So a copy is whole if it takes the marks again after the first pass, and then the packs
until none has vanished. Whatever else it has kept is an object that a crash could have left behind too.

**What would not do.** Deleting replaced objects only after a grace would protect a copy that is shorter than the grace, and no other. Each embedder also lists the loose segments every two seconds, and ten minutes of a busy feed
make tens of thousands of them. It was not built.

**Test.** `a_backup_that_a_sweep_overtakes_has_all_that_was_acknowledged_before_it`, in `updates`, reads the order of the folders from the runbook, and puts a sweep at each step of the copy.

**Cost.** A backup takes four more short passes. One that is made in a single pass can still be torn. The loss is then reported, and begins before the backup did.

**Heirs.** The runbook now allows only `tribunal backup`, which holds off deletions. `a_backup_of_a_folder_has_all_that_was_acknowledged_before_it` moves objects under it, and `joining_waits_while_a_backup_holds_the_store` is the log's side.
