# D15. `reasons` quoted a value that was never scored

**How it showed.** Found by the review of 1.0.0. Version 1 sealed `days_late = 30`. After the file changed, its reason said 180, with no word of the change (`reasons_cite_a_value_that_was_never_scored.py`).

**Cause.** The store holds only bins, and today's value was quoted whenever it fell in the sealed bin.

**Fix.** A trainer files the digest of the bytes that it read beside each table. A value is quoted plainly only from a file with that digest, or from an update. Otherwise the reason gives the bin, says that the figure
beside it is today's, and `changed` is set. The digest is no part of the listing, since two files may give the same table, and the bank sees the listing's digest.

**Test.** `decisions_are_traced_to_their_members_and_columns` was seen to fail without the fix. It used to require the plain value from a changed file, and now requires the bin.

**Cost.** `reasons` reads the file twice. A member that wants plain values for an older version must keep that night's file.
