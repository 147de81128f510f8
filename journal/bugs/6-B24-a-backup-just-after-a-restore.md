# B24. A backup within a minute of a restore failed

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The bank's store was put back under running nodes. A backup then said that answered decisions might be missing, and advised `--accept-gaps`, though the nodes had them.

**Cause.** It waited 30 s, and the nodes look for lost files every 60 s.

**Fix.** Its wait is defined as that round and 30 s more. Calling a round early was rejected, since the backup reaches only the gateways, and their mirrors have files too.

**Test.** `a_backup_waits_for_the_decisions_that_running_nodes_have_yet_to_put_back`.

**Cost.** A backup that must fail takes 90 s to do so.
