# K5. A test could not tell an ended row from a served one

**Found by** CI, and then a review (by a model) of that failure.

**How it showed.** `a_row_from_before_an_expulsion_is_withheld_if_its_customer_was_erased_during_that` failed now and then with "an erased row is back". It checked only that the member was missing, so a row that had safely been ended failed alike.

**What reading shows.** An error from the store does still give an erasure no floors from there. Since [K15's fix](6-K15-a-fast-clock-passed-an-erased-row.md) a member's bound only divides ended rows from withheld ones, and lets none pass. So the error can only withhold. We do not refuse the erasure for it, since one lost entry would then stop erasures.

**Fix.** The test first compares the embedding that is held with the erased row's, and has a message for each outcome. The error is logged. The cause of the earlier failures is still not proven.

**Cost.** None.
