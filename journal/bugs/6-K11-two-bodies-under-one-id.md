# K11. Two bodies under one ID both applied

**Found by** a review (by a model) of the project's own limits.

**How it showed.** With no fault, two embedders acknowledged and served both bodies for 11 of 20 IDs. And a retry got a position of its own, so a first attempt that landed late could change the order.

**Cause.** An embedder looked at the log and then put its batch. Another could do both in between.

**Fix.** It [claims the IDs](../claims-of-ids.md) before it puts the batch.

**Test.** `updates::tests::ids`, and the schedules' invariant "applied once". `no_acknowledged_update_is_lost_repeated_or_reordered_while_embedders_fail_and_versions_change` again demands one position for each submission, and no other.

**Cost.** A commit makes two puts, three listings and a deletion, where it made one put and one listing. It also reads any peer's claim. [The effect on the rate](../costs-of-release-6.md) was measured with other fixes. No stored format changes.

**A retry's second position.** It remains in two cases, and no fix is possible in either. If a restore has removed an unacknowledged attempt and its claim, nothing that the retry can reach has the first position. If two attempts died with different claims, nothing says which of them had won and sent its put, and to refuse the ID for good would break the promise that a retry is safe.
In both, the first position was never acknowledged, the submission applies once, and a change that was sent meanwhile overlapped it, so either order is allowed. An attempt that was acknowledged is now [known to a gateway](../acknowledging-after-the-bank.md), so its retry is refused as a lost ID unless every such gateway is away.

**Two bodies at once may both be refused.** To pick one winner for certain, while either embedder may be paused, is consensus, which plain puts and listings cannot give. Each sender is told of its refusal, and nothing of its body applies.

**A retry while every node that heard of its first attempt is down.** After a restore, all that its embedder can reach is as it would be for a new ID. To refuse it would be to refuse every new ID whenever an embedder and a gateway are down, and updates are promised to outlast the loss of a site. [E80](6-E80-a-retry-brought-erased-customers-back.md#open) has the test, and what could be done once the loss is known.
