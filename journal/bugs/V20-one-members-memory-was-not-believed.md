# V20. If only one member remembered the newest version, an older one was served

**How it showed.** Every store but one member's was put back, and the gateways' disks were lost. Gateways gave `degraded` answers from the older version, with that member missing.

**The cause.** A gateway believed only the second highest of the members' [floors](V2-a-restore-of-everything-took-a-version-back.md), since the highest could be a lie.

**The fix.** The floor in a ping now has the bank's signature on the active version. No member sees that signature before the version is active, so it is a proof, and a gateway believes any one member that returns it.
The revision and the positions have no proof, and still take two members.

**The tests** are `the_disk_of_one_member_keeps_a_version_from_going_back`, in `serving/floors.rs`, and the story `one_member_raises_the_version_in_a_floor_if_it_has_the_banks_signature`.

**What is still open.** The proof is on the embedders' disks. If those are all lost too, and only that member's store is intact, it has just the head of the ledger's chain, which is not signed, and the older version is served as before.
`the_store_of_one_member_keeps_a_version_from_going_back` shows that, and is expected to fail. Keeping the proof in the member's store too should close it. A proof also stops counting when the bank replaces its key.

**Cost.** Each ping is about 110 bytes longer.
