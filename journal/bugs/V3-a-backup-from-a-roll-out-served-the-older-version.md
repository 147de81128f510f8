# V3. A backup from a roll-out served the older version

**How it showed.** Found by the review of 1.0.0. The ledger and the bank's store were copied while version 2 was announced, and the trainers were away when it became active. After the restore, gateways certified answers from
version 1 for a whole lease, although every member was intact. The case is `backup_from_a_roll_out_serves_the_older_version.py`.

**The cause.** Members heard of an activation only through their trainers, when old runs were retired. Embedders remembered nothing themselves.

**The fix.** Each ping carries [the floor](V2-a-restore-of-everything-took-a-version-back.md). An embedder keeps the highest on its own disk, and returns it if it is above the ping's.
A gateway obeys and registers the second highest reply, so one liar stops nothing. The floor is checked again after the roll call, so a gateway that wakes hears first,
and a request that a switch has overtaken pins again. The embedder keeps it on its disk and not in the member's store, because stores are what is put back.

**The tests** are `the_members_remember_a_later_version_than_a_backup_from_a_roll_out_would_end_on`, in `serving/floors.rs`, in which all of the bank's disks are wiped, and the story `two_members_raise_a_floor_and_one_does_not`.

**Attacked.** An independent review put a false embedder into consortia of three and five. Its replies had the highest possible version, revision, positions, `head` and `lost_through`. It got only its own member named as missing,
and updates, erasures, refreshes and rollbacks went on. Believing no single reply was too little while another member was down, which [U5](U5-a-restore-of-the-banks-site-forgot-erasures.md) describes.

**Cost.** Pings and replies have a new field, and a reply may now have 2,048 bytes. An embedder's disk has one more file. Two members that lie together can stop scoring, as they could by staying away.
