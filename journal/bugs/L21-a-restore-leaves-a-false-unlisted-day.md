# L21. After a restore, a day that is whole can stay an `unlisted` gap

Found by an independent tester of the fix of [L10](L10-an-old-stream-can-vanish.md).

**How it showed.** A day's list was made while that day still gained streams, and the log was then put back to a backup from before the list. Every decision was sent again, but `--check` went on failing with `unlisted`.
It takes 4,096 streams in one day, as when a mirror keeps restarting. The tester wrote those straight into the ledger. No decision is lost or changed.

**Cause.** No node kept a copy of the list, the day's index had grown past the list's digest, and that digest is never replaced.

**Fix.** Each gateway keeps a copy of every list that the ledger names, in `data_dir/kept`, and puts back any that the store lacks. It looks at its start, each minute, and before and after it retires streams. A damaged copy is replaced.

**What was rejected.** To replace the digest would let a forger hide a stream by deleting the list, which is L10 again. To try each beginning of the index against the digest fails if the index was put back too, as it usually is.

**Tests.** `lists::a_restore_that_loses_only_a_days_list_leaves_no_gap`, in `decisions`, was the expected failure. It now also does what a gateway does each minute, and asserts what it did before.
The end of `decision_log::a_stream_is_known_outside_the_store_however_many_have_followed_it` has a real gateway put the list back. Both were seen to fail without the fix.

**Cost.** A list a day on each gateway's disk, and one more listing of the ledger each minute. If every gateway's disk is lost too, the day is `unlisted`, and rightly, since nothing then says which streams it had.
