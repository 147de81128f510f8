# U126. A sound repair was refused because it asked the embedder that no coordinator had told

Found by an independent tester of the fix of [U113](U113-a-repair-with-no-gateway-hid-a-loss.md), which caused it.

**How it showed.** With the coordinators up and the gateways down, `repair lost-updates --in-table` failed, and said to start a gateway or a coordinator.

**Cause.** The leader speaks to only one of a member's embedders. The command took the first reply, which came from the other and said that more may be lost.

**Fix.** If the reply says that more may be lost, the client asks the member's other embedders, and goes on with the first that has been told.

**Test.** The script `u126_a_repair_asks_the_embedder_that_was_not_told`, which rests on fixed waits, and so runs only with `--ignored`.

**Cost.** If nobody has spoken, the command makes one more call for each further embedder.

**Since 5.0.0** the log is made of [streams of batches](../streams-of-batches.md), and the test is `intake::hidden_losses::a_repair_finds_the_embedder_that_knows_of_the_loss`.
