# U101. A gateway that started while updates were collected anew refused an added customer

Found by CI, where `updates_and_erasures_outlive_failovers_a_restored_ledger_and_lost_entries` failed once.

**How it showed.** The bank's store lost an entry, and a gateway was restarted. For a moment it refused a customer whom the bank had added, since several members were missing for them, while it scored others in full.
No answer was wrong. On a loaded machine the test failed in 5 runs of 51.

**Cause.** When the updates are collected anew, the leader announces no head until the members have caught up and answered for the added customers again, or for 6 s.
But a gateway that loads a version takes the store's newest entry, announced or not, because a restored ledger may have forgotten an erasure. So it could load the very head that the leader was holding back.
The race was likely, since it is a starting gateway that finds a loss, and it then tries to load twice a second.

**Fix.** A load waits while the store's newest entry belongs to an overlay that has begun again since the ledger's head, and a member has yet to catch up or to answer in it. It waits for at most 6 s, since there may be no leader.
A gateway that has already loaded the version, and comes back without its lease, still takes the store's newest entry at once, and names whoever is missing in it.

**What failed.** The first fix waited only for the answers, and the test still failed. The times in the logs show that those gateways had loaded one of the first entries, in which the members are behind.
By the code, a gateway then lists their backlogs, and heeds those until the next ping, even if it has caught up meanwhile.

**Test.** `a_gateway_that_starts_while_updates_are_collected_anew_waits_for_the_answers_like_the_others`, in `serving/overlay.rs`, was seen to fail without the fix. A unit test in the gateway's `versions/loading.rs` covers the members that are behind.
The test that found the bug is unchanged.

**Cost.** A gateway that starts at such a moment is ready up to 6 s later.
