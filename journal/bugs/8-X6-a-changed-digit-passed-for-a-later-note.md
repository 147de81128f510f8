# X6. A changed digit in a version's record passed for a later note

**Found** by a tester, a model, in 7.0.0. `backup` took the damaged `models/versions/1`, `explain` failed, and no restore mended it.

**Cause.** Any whole JSON counted as a note that nodes may rewrite, and a later note wins.

**Fix.** Whatever is written once must equal the last snapshot's copy. If a digest or a signature proves one of the two, that one is taken. Charters and lists of strangers now prove themselves. Otherwise both are kept, both commands fail and name them, and the operator chooses with `restore --snapshot` or `backup --accept-losses`.

**What still passes.** A rewritten note that is still readable, and before the first backup a wrong byte in an object that has no digest.

**Cost.** None on a sound store.

**Tests.** `of_two_copies_that_nothing_proves_only_the_operator_chooses` in `cluster`, and the test of each kind in X5.
