# X3. A backup of an unmounted decision log became the snapshot that was restored

**Found** by a tester, a model, in 7.0.0. `backup` and `restore` exited 0, and `decisions --check` then found no gap in 0 of 501 decisions.

**Cause.** Every sign of use that `backup` looked for lay in the main store, and snapshots were compared only by their versions and updates.

**Fix.** `backup` fails if the place that the store's pointer names is empty. It also misses any decision, closing record, voucher or list that the last snapshot had, unless that is from before `--since`. The snapshot then has the earlier copies. `restore` refuses the newest snapshot if an earlier one has decisions of its days that it lacks, which covers those that 7.0.0 made.

**Cost.** A bank that lets decisions expire must give `backup` the first kept day.

**Tests.** In `cluster`, `backups_of_losses::the_decision_log_must_be_where_the_store_says_and_be_mounted` and the two after it.
