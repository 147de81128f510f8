# X12. A repair erased customers whom the bank was adding again

**Found by** a tester (a model), in 7.0.0. It was known as O2. Rows that were acknowledged just before the repair's erasure were ended by it.

**Cause.** The intake decided who had returned, and only then waited for its commit.

**Fix.** The erasure is one submission, and the commit decides, as it numbers it (`Draft::records`). Rows earlier in the same batch count too.

**Test.** `a_repaired_erasure_spares_whoever_returns_before_its_commit_or_in_it`.

**Cost.** One look-up for each listed customer, inside the commit. Other erasures and rows pay nothing. The bank need no longer pause its feed.
