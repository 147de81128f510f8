# V37. A gateway can answer from an older version before it has read the leader's pulse

**This is open.** Found by a developer when a test of [V2](V2-a-restore-of-everything-took-a-version-back.md) failed on a saturated machine.

The ledger is lost, every store is put back, and only the coordinators' disks remember the newest version. After `repair restore-ledger`, a gateway named the older version.
It was ready 28 ms before it learnt of the newer one, and then refused.

**Cause.** A gateway reads the pulse on the side, and does not wait for it before its first answer. The repair also deletes the pulse, so the word is missing until a leader writes the next.

**The fix to try.** A gateway that has started, or has been away, should wait a few seconds for a new pulse, as it does for the members. It cannot wait for ever, since scoring must outlast the coordinators.
The repair should keep the pulse's version, and a gateway should read that before it serves a record.

**The test** is `the_disks_of_the_coordinators_keep_a_version_from_going_back`, in `serving/floors.rs`, which is expected to fail now and then.
`gateways_take_the_version_that_only_the_coordinators_remember_from_the_pulse` guards what does hold.
