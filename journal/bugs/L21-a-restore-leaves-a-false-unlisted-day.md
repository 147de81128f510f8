# L21. After a restore, a day that is whole can stay an `unlisted` gap

Found by an independent tester of the fix of [L10](L10-an-old-stream-can-vanish.md). **This bug is open.**

**How it showed.** A day's list was made while that day still gained streams, and the log was then put back to a backup from before the list. Every decision was sent again, but `--check` went on failing with `unlisted`.
It takes 4,096 streams in one day, as when a mirror keeps restarting. The tester wrote those straight into the ledger. No decision is lost or changed.

**Cause.** No node keeps a copy of the list, the day's index has grown past the list's digest, and that digest is never replaced.

**Why it is open.** No fix has been tried. To replace the digest would let a forger hide a stream by deleting the list, which is L10 again, and that was worse.
Gateways could keep the lists among what they send again. Or a search could try each beginning of the day's index against the digest, which would cover the usual case.

**Test.** `known_issues::a_restore_that_loses_only_a_days_list_leaves_no_gap`, in `decisions`, is expected to fail.
