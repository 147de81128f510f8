# R12. After a restore, a frozen leader could delete a lease that had been renewed

**How it showed.** Found by a developer, and only in the simulator, once it no longer dropped the writes that are on their way at a restore. A leader finds a gateway's lease expired, and freezes before it deletes the entry.
The ledger is restored. The gateway comes back, renews until its entry has the very revision of the expired one, and falls silent with a fresh lease. The deletion then lands, the next roll-out does not wait for that gateway,
and it can answer from version 1 while version 2 is active. That takes a rare coincidence, and no run on real processes has shown it.

**Cause.** [V13](V13-a-deposed-leader-on-a-restored-ledger.md) made the deletion depend on the entry's bytes as well as its revision. But a gateway with no news writes the same bytes at every renewal, so that comparison added nothing.

**Fix.** A registration carries the moment at which it was sent, by the gateway's monotonic clock. Nobody reads it. It only makes the bytes differ, and each process has a key of its own.

**Tests.** `no_two_renewals_have_the_same_bytes` failed on the gateway's code without the fix. `a_frozen_leader_does_not_delete_a_renewal_that_got_the_revision_of_the_expired_one` tells the story in the simulator,
where the version goes back with the flaw `renewals-alike` and does not without it.

**What failed on the way.** 20,000 random schedules with restores did not meet the coincidence, so the story is written out.

**Cost.** About 40 bytes in each registration.
