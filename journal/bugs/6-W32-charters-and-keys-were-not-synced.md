# W32. Charters, signatures and keys were written without a sync

**Found by** reading.

**How it showed.** `charter amend` ended without one `fsync`, so a power cut could leave an empty charter under its name. Signatures, certificates and a member's only secret went through the same function.

**Cause.** `cluster::files` renamed its draft, and synced neither that nor the folder.

**Fix.** It syncs the draft, the name, and any folder that it has made.

**Test.** `the_heads_are_private_and_on_the_disk_before_they_take_their_name` also watches the syncs of `charter amend`.

**Cost.** Two syncs for each such file, of which a trial has a few for each node.
