# TS5. Restoring only the ledger threw away the bank's sound entries

**Found** by a tester, a model. The fix for X20 caused it, and no release has it.

**Trigger.** The ledger alone was lost, and `repair restore-ledger` ran while one member's embedder was away. About 6 s later the gateways went back to that member's rows from before its served updates. Of 200 answers 199 changed, 66 from decline to approve, but all were degraded and referred.

**Cause.** Every restore sets a leap. Readers needed consecutive revisions, so the sequencer took any leap for lost entries, and asked the members for everything again.

**Fix.** The next entry is numbered past the leap, and holds the digest of the store's last. Readers go by the digests across such a gap. Updates are collected anew only if some node remembers more than the store has, and the chain is then broken on purpose.

Writing the stored state again after the leap would have taken as long as the overlay is large, and judged every row twice.

**Cost.** None.

**Tests.** `serving::stalls::restoring_only_the_ledger_keeps_the_served_updates_of_a_member_that_is_away`, and `entries_follow_on_across_a_leap_whether_loose_or_packed_but_not_across_a_loss` in `bundle`.
