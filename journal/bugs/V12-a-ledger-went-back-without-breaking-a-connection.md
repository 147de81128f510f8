# V12. A ledger went back without breaking a connection

**How it showed.** Found by the review of 1.0.0. Of three etcd servers one was lost, and one started from an old directory. A gateway that had been away with the third kept its connection, and certified answers from version 1 after version 2.
The case is `etcd_server_from_an_old_directory_takes_a_version_back.py`.

**The cause.** A gateway compared the ledger with the bank's store only on a new connection, however long ago its lease had run out.

**The fix.** A gateway that has no lease, and whose last accepted read began over 4 s ago, treats its connection as new. It then asks the store for its copy of the record, and for the newest entry of updates.
The 4 s are longer than a read of the ledger may take, and shorter than any lease. [The members' floor](V3-a-backup-from-a-roll-out-served-the-older-version.md) is a second defence.

**The test** is `a_gateway_that_was_away_does_not_believe_a_ledger_that_went_back_without_breaking_its_connection`, in `serving/floors.rs`.

**Attacked.** An independent review read the fix and found nothing. It ran nothing against etcd.

**Attacked again.** A later review ran three variants on three etcd servers. The waking gateway found the bank's copy of the record gone, or the embedders, coordinators and other gateway frozen, or it started on an empty disk.
It refused each time, and answered again after `restore-ledger`.

**Cost.** A gateway whose lease has lapsed needs the bank's store before it answers again, as it already did after a broken connection.
