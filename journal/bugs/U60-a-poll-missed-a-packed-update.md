# U60. An update that was packed between two polls was dated too late

**How it showed.** It was found by reading every place that dates an entry, after an independent tester had found [U56](U56-an-append-that-was-held-up-made-an-update-fresh.md). An update could count as fresh for 2 s too long, or for some more on a slow store.

**Cause.** An embedder dates a peer's entry from its own last look at the log. A poll counted as a look, but asked only for the next loose object, so it missed an entry that had been packed since.

**Fix.** A poll also asks how far the packs reach.
The other places hold. A walk and a fresh reading date what they find from the last look, and whatever is found at the start, put back or appended again counts as overdue. [U61](U61-an-embedder-on-an-empty-folder-forked-the-log.md) covers looks at the wrong store.

**Test.** `an_entry_that_is_packed_between_two_polls_is_not_dated_from_a_later_one`, in `updates`.

**Cost.** An idle embedder makes about five more calls a second to its store.

**Heirs.** `a_change_has_waited_for_as_long_as_it_may_have_gone_unseen` packs the batch between two looks.
