# B50. `restore` picked a snapshot that lacked updates

**Trigger.** A store goes back, takes a later update or a training, and is backed up. `restore` takes that snapshot, and the lost updates stay lost although an earlier one has them.

**Cause.** Snapshots were compared by their highest version and position. The comparison also stopped at the first snapshot of an earlier version, so a `train` got round it.

**Fix.** A snapshot records the batches in each pack, and a loose batch's name gives its own. With no `--snapshot`, `restore` refuses one that lacks a batch of any earlier snapshot, and lists those to restore, in order (`backup/regress.rs`). For snapshots from before 7.0.0 it reads the saved packs.

**Cost.** `restore` reads every snapshot's list, and each pack of an older snapshot once. After a loss that was repaired by hand, it still refuses until the earlier snapshot has been restored too, or one is named.

**Tests.** `a_snapshot_that_lacks_an_update_is_refused_although_it_has_a_later_one` and `a_snapshot_lacks_no_batch_that_has_gone_into_a_pack_unless_the_pack_is_lost`.
