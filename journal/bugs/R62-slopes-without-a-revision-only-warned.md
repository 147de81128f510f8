# R62. If anyone might have been added again, slopes without a revision only warned, and `reasons` cited erased rows

An independent tester showed this lead of [R34](R34-a-rebuilt-outline-hid-a-return.md) on real processes. **It is only partly fixed.**

**How it showed.** Twenty customers were erased, added again, scored on payroll's nulls, and erased once more. The bank then lost its store and its journals. `export slopes --revision` refused, and advised leaving that option out.
Without it the bank saw a warning, and payroll's `reasons` cited the erased rows with none.

**Cause.** Slopes list the customers who are in doubt. When everyone was, the list was empty.

**Fix.** `export slopes` then refuses with or without a revision, unless the revision is from after the loss.

**Test.** `no_slopes_are_exported_if_anyone_may_have_returned_unseen`, in `intake/memory.rs`, was seen to fail without the fix.

**Cost.** If the bank loses both a version's entries and a part of its log, none of that version's decisions from before the loss can be explained. Later ones need their `--position` and `--revision`, so `reasons --dir` refuses that version.

**What is left.** Slopes for a version that has no outline at all are still given for a position, with a warning, for the reason in [D46](D46-a-lost-outline-gave-an-erased-rows-reasons.md).
The member's `reasons` then cites the erased row of a customer who had returned. `r62_slopes_with_no_outline_cite_an_erased_row`, among the known issues, is expected to fail.
