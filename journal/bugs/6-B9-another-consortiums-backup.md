# `restore` took another consortium's backup (B9)

**Found by** a tester (a model) of the operator's tools.

**How it showed.** A staging consortium's backup of its bank was restored in production. `restore-ledger` then installed its record, every application was refused, and restoring the right backup did not help.

**Cause.** A snapshot named only its member.

**Fix.** It also has the digest of the founding charter, and `backup` and `restore` refuse a folder with another. Snapshots from 5.0.0 have none, and are still taken on trust.

**Test.** `another_consortiums_backup_is_neither_restored_nor_added_to`.

**Cost.** One more field in a snapshot.
