# U86. A trainer on a folder that was not mounted got its embedder past the guard of U61

An independent tester read this from the fix of [U61](U61-an-embedder-on-an-empty-folder-forked-the-log.md). A unit test shows that the guard gave way. It has not been run on real processes.

**Cause.** The guard was content with any manifest as new as the served version. Once a trainer had signed the next version in the empty folder, the embedder there gave out positions, and so did its peer on the real store, for as long as that version waited.

**Fix.** An embedder gives out positions, outside a repair, only if its store has the served version itself. A later manifest still lets it say that it sees the log, or a member whose store is really lost could never be served again.
If that version does get served, the two change places: the real store then lacks it, and its embedder stops once a gateway has told it so. Nothing can tell that from a store that was lost and trained anew.

**Test.** `a_later_version_does_not_stand_in_for_the_served_one`, in `member`, was seen to fail without the fix.

**Cost.** After a store has lost the served version, the bank's new erasures wait until the next one is served, and not only until it is signed.
