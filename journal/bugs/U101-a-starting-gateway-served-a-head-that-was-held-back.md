# U101. A gateway that started while updates were collected anew took back the answers for added customers

Found by CI, where `updates_and_erasures_outlive_failovers_a_restored_ledger_and_lost_entries` failed once.

**How it showed.** The bank's store lost an entry, and a gateway was restarted. It said that it was ready, and for a moment refused a customer whom the bank had added, since several members were missing for them.
The other gateway scored that customer in full. No answer was wrong. On a loaded machine the test failed in about one run of fifteen.

**Cause.** When the updates are collected anew, the leader announces no head until the members have answered for the added customers again, or for 6 s.
But a gateway that loads a version takes the store's newest entry, announced or not, because a restored ledger may have forgotten an erasure. So it could serve the very head that the leader was holding back.
The race was likely, since it is a starting gateway that finds a loss, and it then tries to load twice a second.

**Fix.** A load waits while the store's newest entry belongs to an overlay that has begun again since the ledger's head, and a member has yet to answer for an added customer in it.
It waits for at most 6 s, since there may be no leader. A gateway that has already loaded the version, and comes back without its lease, still takes the store's newest entry at once, and names any member that has yet to answer.

**Test.** `a_gateway_that_starts_while_updates_are_collected_anew_waits_for_the_answers_like_the_others`, in `serving/overlay.rs`, was seen to fail without the fix. The test that found the bug is unchanged.

**Cost.** A gateway that starts at such a moment is ready up to 6 s later.
