# U128. A gateway that is cut off too renews an embedder's old word

Found by an independent tester who attacked the fix of U125. That fix did not cause it. **It is open.**

**How it showed.** One of the bank's embedders was paused together with a gateway, as on one machine. An erasure was served through the other embedder, whose disk was then lost, and the store was put back. For 8 s after they resumed, the two reached only each other and the store.
The recovery took the erasure's position, so the customer was scored again and no loss was reported.

**Cause.** Any ping that names a version renews the word, even if its gateway has heard from nobody since before the erasure.

**What to try.** Let a ping renew the word only if its gateway has lately heard the ledger, or all members but one. That has not been built, so this is not known to be beyond a fix.

**Test.** `u128_a_cut_off_gateway_renews_an_old_word`, among the known issues, is expected to fail.
