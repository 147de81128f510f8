# B3. `restore` put a damaged file over a sound one

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A file of decisions was cut short, and the next `backup` took it as snapshot 2. `restore --snapshot 1` mended the store. A plain `restore` then put the damaged file back, so 0 of 200 decisions could be read, and it reported success.

**Cause.** `backup` took any new bytes for a change, and never held an object to the digest in its name. `restore` took any object that differed from the snapshot's, and was not JSON, for the damaged one.

**Fix.** Both ask one judge how sound a copy is: proven, a whole note, unknown or damaged. In neither direction does a copy replace a sounder one. A backup that finds damage records its own last sound copy, saves the snapshot, and fails with the object's name. A restore of a snapshot that 5.0.0 made of damage uses an earlier snapshot's copy if that is proven. See [the design](../telling-absent-from-damaged.md).

**Test.** `a_backup_reports_what_the_store_has_damaged_and_keeps_its_sound_copy` and the two after it, in the cluster crate's `backups.rs`. On real stores, `a_damaged_batch_or_shard_is_not_backed_up_as_sound_nor_restored_over_a_sound_one` and `nothing_that_a_former_release_stored_is_taken_for_damage`.

**Cost.** Each new shard is unpacked, and each new batch decoded, once in a backup and once in a restore. The first backup after the upgrade reads the whole store again. Snapshots have one more field. `backup` exits non-zero for as long as the store has a damaged object.
Entries of updates and volumes of strangers cannot be checked by the command. For those, a restore only declines to replace what an earlier snapshot had.
