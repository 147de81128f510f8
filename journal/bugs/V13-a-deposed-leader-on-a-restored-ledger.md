# V13. A deposed leader's write landed on a restored ledger

**How it showed.** Found by the review of 1.0.0. `restore-ledger` got the very revision that a frozen leader had last written. That leader woke, led again, and took the ledger from
version 3 to 2. The case is `deposed_leader_overwrites_a_restored_ledger.py`.

**Cause.** Writes were fenced by revisions alone, and a restored ledger gives revisions out again.

**Fix.** A leader's writes and pulses also hold only while the record has the very bytes that it last read or wrote. An expired lease is deleted only
while it has the bytes that were seen to expire. The embedded ledger has learnt etcd's comparison of values.

The simulator at first could not show this bug, since it took the record's sequence number for its revision, and dropped writes, deletions and declarations of "served" that were on their way at a restore.
It now drops none of them, and gives revisions out again. With the flaw `no-value-fence`, seed 19,494 of `restores` took a version back, and without it 20,000 schedules broke nothing.
The comparison did not protect a lease, which is [R12](R12-a-renewed-lease-was-deleted.md).

**Tests.** `a_leader_does_not_write_over_another_record_that_has_its_revision`, the simulator's `a_frozen_leaders_write_does_not_undo_a_repair_that_got_its_revision`, and a new part of what every ledger must do.

**Attacked.** An independent review measured the record: 11 kB after one version, and 74 kB with five members and the most versions that can be kept. So it stays far
from etcd's limit for a request. But etcd 3.5 holds its last 100,000 requests in memory. With a value of 25 kB to compare, a real server grew by 780 MB in 15,000
requests, which a leader's pulses make in under an hour. The recipe and `bench/servers.sh` now pass `--snapshot-count 1000`, with which it stayed at 340 MB through 25,000.

**Cost.** Every pulse and write carries a copy of the record. With etcd's default limit of 1.5 MB for a request, that bounds the record at about
750 kB. An etcd that already runs needs the new flag. An older embedded ledger refuses the comparison, so it must be upgraded before the coordinators.
