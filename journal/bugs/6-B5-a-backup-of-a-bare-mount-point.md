# B5. A backup of an unmounted store became the newest snapshot

**Found by** a reviewer (a model) of the design.

**How it showed.** Running nodes wrote a few objects under the bank's bare mount point. `backup` exited 0, and a plain `restore` then reported success with none of the served bundle's 16 files.

**Cause.** The only guard was that the store must not be empty.

**Fix.** A used store always has a signed version or a draw of labels, and no node writes either of its own accord. `backup` refuses a store without them if the backup's folder has one, and a store with no version if the disk of one of the member's nodes on that machine remembers one. A plain `restore` refuses such a snapshot from 5.0.0, and names the last real one.

**Test.** `what_nodes_have_written_under_a_bare_mount_point_is_no_snapshot`, and `not_even_a_first_backup_is_made_of_a_bare_mount_point` on real processes.

**Cost.** A store that is really lost cannot be backed up until a restore or a training, nor can a new member's before its first version. A first backup, on a machine with none of the member's disks, has nothing to go by.
