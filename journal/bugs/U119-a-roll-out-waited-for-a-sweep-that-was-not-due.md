# U119. A roll-out waited for a sweep that was not due, and then served an erased row

Found by an independent tester of the fix of [U105](U105-an-erased-row-outranked-the-table-after-a-return.md), which caused the wait.

**How it showed.** Telecom updated 20 customers, whom the bank erased and added again. Telecom lost its store, and repaired it with its file. The next `refresh`, whose bank table contained the return, took 61 s. All 20 were then scored on the erased row, although every node was up.

**Cause.** The new version waited for a sweep, but asked for none. The embedder had already swept under the active version, and a repair makes no sweep due, so the next was a day away.

**Fix.** While a version waits at an entry that the active version has passed, a sweep is due at once, and does not rest after the one before. Such a sweep drops the rows for which the version waits, so it is not repeated unless it fails.

**Test.** `a_roll_out_has_an_erased_row_swept_that_a_repair_has_brought_back`, in `intake/returns.rs`, was seen to fail without the fix.

**Cost.** Such a roll-out has one more sweep. If sweeps fail, they are tried every 2 s until the wait runs out.

**Heirs.** The same test is now `the_next_version_takes_no_erased_row_that_a_repair_has_brought_back`. No roll-out waits for a sweep.
