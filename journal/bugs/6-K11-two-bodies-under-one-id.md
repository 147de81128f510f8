# K11. Two bodies under one ID both applied

**Found by** a review (by a model) of the project's own limits.

**How it showed.** With no fault, two embedders acknowledged and served both bodies for 11 of 20 IDs. And a retry got a position of its own, so a first attempt that landed late could change the order.

**Cause.** An embedder looked at the log and then put its batch. Another could do both in between.

**Fix.** It [claims the IDs](../claims-of-ids.md) before it puts the batch.

**Test.** `updates::tests::ids`, and the schedules' invariant "applied once". `no_acknowledged_update_is_lost_repeated_or_reordered_while_embedders_fail_and_versions_change` again demands one position for each submission, and no other.

**Cost.** A commit makes two puts, three listings and a deletion, where it made one put and one listing. It also reads any peer's claim. The effect on the rate has not been measured. No stored format changes.
