# O16. A history that was edited through a shared mapping passed for unchanged

**Found** by reading, in 7.0.0.

**Cause.** A file's stamp stood for its digest. A write through a mapping moves the stamp only when it dirties a clean page, and on tmpfs it may never do so.

**Fix.** The file is synced before it is hashed, so that the next such write moves the stamp. A stamp counts only on ext4, XFS, Btrfs and NFS. We tried that on ext4 alone. To hash every file in every run would be simpler, but would read a whole history each night.

**Cost.** On tmpfs, overlayfs and ZFS every run reads the history for its digest, though it neither checks nor joins it again. So does the next run, for a file of over 128 MiB that was written in the last five minutes.

**Test.** `dated::a_snapshot_that_is_edited_through_a_shared_mapping_does_not_pass_for_unchanged`.
