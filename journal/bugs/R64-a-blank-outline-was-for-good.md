# R64. Entries that were away for a few seconds left a version's outline blank for good

Found by an independent tester on real processes, near a lead of [R36](R36-an-unreadable-entry-ended-all-reasons.md).

**How it showed.** The entries' files were away for 10 s during a refresh, as when a store is being copied back. `reasons` then refused all 20 customers whom the replaced version had added, even after another refresh.

**Cause.** A blank outline counted as filed, so nobody read the entries again.

**Fix.** While the version is kept, the leader tries its entries again at each run, and `export slopes` and `notice write` do so at once. Only an outline that is read whole, from the version's first entry, takes the blank one's place.

**Test.** `a_blank_outline_gives_way_once_the_entries_are_back`, in `intake/memory.rs`, was seen to fail without the fix.

**Cost.** Each run reads what it can of the entries of a kept version whose outline is blank. If they are still away when the version is dropped, the outline stays blank.

**Heirs.** No blank outline is filed any more. `entries_that_were_away_for_a_while_explain_an_added_customer_once_they_are_back` starts from the state that such a run leaves.
