# U120. A repair withheld rows that were sent after the member's admission

Found by an independent tester of the fix of [U109](U109-an-erasure-during-an-expulsion-ended-no-row.md), which caused it.

**How it showed.** The bank erased 20 customers while telecom was expelled. Telecom was admitted again, they returned, and its new rows for them were served. It lost those rows, and repaired with the same file. It was then missing for all 20, until it sent them once more.

**Cause.** A repair's rows got the version of the log's first entry, which was from before the expulsion, so the erasure put them in doubt.

**Fix.** They get the highest version among the entries that precede the loss, and that also precede the file's `--first-at` if it has one. A file from before the backup that is handed in without `--first-at` is taken to be one of the lost, as it is for any other erasure.

**Test.** `a_repair_withholds_no_row_that_was_sent_after_an_admission`, in `intake/returns.rs`, was seen to fail without the fix. It also hands in a file from before the expulsion, whose row stays in doubt.

**What that left.** If no entry from after the admission preceded the loss, the rows were still withheld, since nothing stored how far the log had come at the admission.

**Whole fix.** A member now stores each erasure in its own log when it hears of it, and a repaired row gets the life that the log knew at that row's position. Versions play no part.
`u120_a_repair_withholds_not_even_the_first_row_that_was_sent_after_an_admission` failed before, and passes. If the loss takes the member's copy of the erasure too, nobody can tell which came first, and the row is withheld.

**Cost.** None.
