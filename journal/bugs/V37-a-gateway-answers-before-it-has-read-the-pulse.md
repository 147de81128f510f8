# V37. A gateway could answer from an older version before it had read the leader's pulse

Found by a developer when a test of [V2](V2-a-restore-of-everything-took-a-version-back.md) failed on a saturated machine.

The ledger is lost, every store is put back, and only the coordinators' disks remember the newest version. After `repair restore-ledger`, a gateway named the older version.
It was ready 28 ms before it learnt of the newer one, and then refused.

**Cause.** A gateway read the pulse on the side, and did not wait for it before its first answer. The repair also deletes the pulse, so the word was missing until a leader wrote the next.
And only the leader writes a pulse, so what a standby alone remembered was never heard.

**Fix.** Every coordinator keeps the ledger's key `remembered` at or above the version on its disk, and the repair leaves that key alone. A gateway that has started, or has been away, reads both keys before it answers or vouches for the ledger.
It goes on reading them until it has seen the pulse change over one connection, since an old ledger has an old pulse. With no leader it gives up after 5 s, which is time enough for a standby to take over. The rule is `LeaderWait`, in `commit/src/floor.rs`. [V38](V38-the-wait-for-a-leader-had-no-end.md) bounds the wait over several connections.

**Tests.** In `serving/floors.rs`, `the_disks_of_the_coordinators_keep_a_version_from_going_back` is strict again. Beside it are `the_word_of_the_coordinators_outlasts_them_and_the_repair_of_the_ledger`,
`the_disk_of_a_standby_coordinator_keeps_a_version_from_going_back` and `a_gateway_that_starts_while_no_coordinator_runs_waits_for_one_and_then_serves`. The story is `a_gateway_waits_for_a_pulse_that_is_written_as_it_watches_but_not_for_ever`.

**The limit.** If the only coordinator that remembers has not reached the ledger by the end of that wait, the gateways cannot tell it from one that is dead and knew nothing. Scoring must outlast the coordinators, so the older version is served until it speaks.
No earlier step could prevent that: the gateways, the members' embedders and their stores all had the version too, and this takes the loss of every one of those copies.

**Cost.** A gateway that has started, or has been without a lease for 4 s, refuses for about a quarter of a second more, or for 5 s if no coordinator leads. Gateways and coordinators each read one more key four times a second.

**Attacked.** An independent tester found V38, which is fixed. They did not repeat the restore itself.
