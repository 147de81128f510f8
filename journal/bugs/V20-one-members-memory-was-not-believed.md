# V20. If only one member remembered the newest version, an older one was served

**How it showed.** Found by the review of 1.0.0. Every store but one member's was put back, and the gateways' disks were lost. Gateways gave `degraded` answers from the older version, with that member missing.

**The cause.** A gateway believed only the second highest of the members' [floors](V2-a-restore-of-everything-took-a-version-back.md), since the highest could be a lie.

**The fix.** The floor in a ping now has the bank's signature on the active version. No member sees that signature before the version is active, so it is a proof, and a gateway believes any one member that returns it.
Embedders keep it on their disks, and under `served/` in their member's store, which each reads before it answers. A proof stops counting when the bank replaces its key, until the next version.

**The tests** are `the_disk_of_one_member_keeps_a_version_from_going_back` and `the_store_of_one_member_keeps_a_version_from_going_back`, in `serving/floors.rs`, and the story `one_member_raises_the_version_in_a_floor_if_it_has_the_banks_signature`.

**What failed on the way.** At first the proof was only on the disks, so a member that had kept nothing but its store was not believed.

**Cost.** Each ping is about 110 bytes longer. A member's store has one more small object, which each embedder writes once for each version.
