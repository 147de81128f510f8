# E5. Withdrawing a bulk load stopped the bank's updates and erasures

**Found by** a tester (a model) of updates.

**How it showed.** The bank added 2.1 million customers and withdrew them. That and a later erasure were acknowledged, and never served.

**Cause.** Withdrawing an added customer is a roster change, and so is adding them again. Neither the intake nor the reply to the coordinator counted those. The intake also counted only the rows that its index still had, and that drops a row once it is replaced.

**Fix.** `updates::Tally` counts them, and starts from the changes that the bank's store says the version has made. A reply counts withdrawals too, so it leaves the erasures their room.

**Test.** `updates::tests::tally`. The count in a reply has no test of its own, since it begins only at four million changes.

**Cost.** A withdrawal can get HTTP 409. The bank's embedder reads its store's newest entry once for each version and each 65,536 rows.
