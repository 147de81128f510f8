# U21. Receipts failed for as long as nobody else noticed a lost entry

Found by the review of 1.0.0.

**How it showed.** With an entry of updates deleted from the bank's store, every receipt that cited it failed until some node loaded the version again.

**Cause.** Only a node that loaded or followed a version reported a lost entry.

**Fix.** A gateway reports it when a receipt fails for that reason, and the leader collects the updates anew. The leader also checks the newest entry, which a receipt cites even under a version that has had no changes.
The answers that were given before get no receipt, since the lost bytes were the only copy.

**Test.** `intake::journals::a_receipt_that_finds_an_entry_lost_has_it_made_again`.

**Cost.** Each such failure makes one call to the ledger.
