# U126. A sound repair was refused because it asked the embedder that no coordinator had told

Found by an independent tester of the fix of [U113](U113-a-repair-with-no-gateway-hid-a-loss.md), which caused it. **It is open. No fix has been tried yet.**

**How it showed.** With the coordinators up and the gateways down, `repair lost-updates --in-table` failed, and said to start a gateway or a coordinator.

**Cause.** The leader speaks to only one of a member's embedders. The command took the first reply, which came from the other and said that more may be lost.

**Test.** `u126_a_repair_asks_the_embedder_that_was_not_told`, among the known issues, is expected to fail.
