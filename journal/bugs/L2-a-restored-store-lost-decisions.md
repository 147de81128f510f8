# L2. A restore of the bank's store lost decisions, and `--check` might not notice

Found by the review of 1.0.0.

**How it showed.** In `store_restore_loses_logged_decisions.py`, 200 of 400 answers were gone for good although both gateways kept running. In `log_check_passes_after_a_restore.py`,
`--check` then exited 0, both with the ledger down and with the ledger restored too.

**Cause.** The outbox deleted a file as soon as the store had taken it, and `--check` only warned when it could not read the ledger.

**Fix.** A stored file moves to `data_dir/sent`, on gateways and mirrors alike (`decisions/src/sent.rs`). At its start and each minute, a node sends again whatever the store lacks.
`sent` holds at most 8 GiB, a quarter of the disk's spare room, 100,000 files and 35 days. The oldest files go first and closing records last, so that an older loss is at least a gap.
`--check` fails without the ledger.

**Tests.** `a_store_that_is_put_back_is_sent_again_what_it_has_lost` and `the_oldest_decisions_go_first_and_closing_records_last` in `decisions`, and the end of
`decision_log::a_stream_that_is_deleted_after_midnight_is_missed_whatever_goes_with_it`.

**What remains.** A backup that is older than all that `sent` holds still loses the decisions between the two. No fix is possible. The log grows without bound and the nodes' disks do not,
so for any size of `sent` there is a backup that is old enough, and the restore then destroys the last copy. The loss is a stated gap while a closing record or the ledger names the stream. The README lists it among the limits.

**Attacked.** An independent review put the store's decisions back on real processes, after wiping the disk of the gateway that had answered. `--check` failed at once, and passed a minute later,
when the mirrors had sent all 572 answers again. The bounds of `sent` were only read.

**A lead that was no bug.** Testers saw `--check` fail soon after a restore. The store does lack those decisions until the nodes next look, which they do each minute, so the gap is true while it is stated.
`decision_log::the_check_fails_after_a_restore_only_until_running_nodes_have_made_it_good` holds that it then passes, with every answer and no restart. The command's error now says to check again.

**Cost.** Up to 8 GiB of each gateway's and mirror's disk, and a listing of the store each minute. A day that is deleted on purpose comes back while it is in some node's `sent`. `--check` needs the ledger.
