# U128. A gateway that is cut off too renews an embedder's old word

Found by an independent tester who attacked the fix of U125. That fix did not cause it.

**How it showed.** One of the bank's embedders was paused together with a gateway, as on one machine. An erasure was served through the other embedder, whose disk was then lost, and the store was put back. For 8 s after they resumed, the two reached only each other and the store.
The recovery took the erasure's position, so the customer was scored again and no loss was reported.

**Cause.** Any ping that names a version renews the word, even if its gateway has heard from nobody since before the erasure.

**Fix.** We had meant to let a ping renew the word only if its gateway had lately heard the ledger. That would have been a third timer on one mechanism. With [streams of batches](../streams-of-batches.md) no word is needed:
the recovery's note has a name of its own, so the erasure's batch is missed as soon as anyone names it. The other members also hand the erasure back from their registers.

**Test.** `an_embedder_and_a_gateway_that_were_cut_off_together_hide_no_lost_erasure`, in `intake::hidden_losses`. It pauses the ledger and the other members in place of dropping their packets, so it needs no root.
