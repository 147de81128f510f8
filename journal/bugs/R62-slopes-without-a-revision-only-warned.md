# R62. If anyone might have been added again, slopes without a revision only warned, and `reasons` cited erased rows

An independent tester showed this lead of [R34](R34-a-rebuilt-outline-hid-a-return.md) on real processes.

**How it showed.** Twenty customers were erased, added again, scored on payroll's nulls, and erased once more. The bank then lost its store and its journals. `export slopes --revision` refused, and advised leaving that option out.
Without it the bank saw a warning, and payroll's `reasons` cited the erased rows with none.

**Cause.** Slopes list the customers who are in doubt. When everyone was, the list was empty.

**Fix.** `export slopes` then refuses with or without a revision, unless the revision is from after the loss.

**Test.** `no_slopes_are_exported_if_anyone_may_have_returned_unseen`, in `intake/memory.rs`, was seen to fail without the fix.

**Cost.** If the bank loses both a version's entries and a part of its log, none of that version's decisions from before the loss can be explained. Later ones need their `--position` and `--revision`, so `reasons --dir` refuses that version.

**What that left.** Slopes for a version with no outline at all were still given for a position, and `reasons` cited the erased row of a customer who had returned.

**Whole fix.** A decision [names its rows](../reasons-by-position.md), so it needs no outline, and the cost above is gone too.
`r62_no_erased_row_is_cited_whatever_the_bank_has_lost_of_a_versions_updates`, in `intake/reasons.rs`, replaces both tests.
