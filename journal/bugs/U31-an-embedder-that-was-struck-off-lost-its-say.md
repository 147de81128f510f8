# U31. An embedder that was struck off while it was cut off lost its say, and its update waited behind certified answers

**How it showed.** Found by an independent tester of the fix of [U16](U16-a-retired-embedder-had-a-say.md), which caused it. An embedder was cut off from the bank, which took it for dead and ran `repair forget`. Its peer then lost the store.
The first acknowledged an update, and for as long as that lasted the customer was certified on the old row. An erased customer was certified too.

**Cause.** Gateways took every embedder that had left the directory for one that had stopped. And an embedder that had once been told the served version took submissions for ever.

**Fix.** `repair forget` now marks an embedder's entry, which hides it from operators and coordinators. Gateways go on wanting its word until a coordinator drops the entry, two hours later.
They name the served version only to embedders that are truly listed. An embedder takes no submissions once it has neither enlisted nor been told the version for an hour, so it has stopped by then.

**Tests.** `an_embedder_that_was_struck_off_may_still_be_taking_updates_that_its_peer_cannot_see`, in `intake/backlogs.rs`, and a unit test for each of the two timers.

**Cost.** For two hours after `repair forget`, an outage of that member's store makes the member missing, as it did in 1.0.0. An embedder that is cut off from all of the bank's nodes for an hour answers 503 to submissions.
So does one that took its leave and starts again while no coordinator runs.
