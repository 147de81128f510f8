# U79. A row that was taken for a return during a loss passed for one that every table contains

Found by the random histories of [U73](U73-a-second-late-journal-drops-erasures.md).

**How it showed.** The store lost a customer's return, and the bank updated them twice before a journal put it back. After a sweep, a version whose table was from before the return left them in their old place, with the members' rows from before the erasure.

**Cause.** The customer stood erased when the first of those updates came, so it was noted as their return too. The sweep kept only the real return's row, and a return without its row is taken to be in every kept table, as in [U55](U55-a-second-row-passed-for-a-return.md).

**Fix.** A sweep keeps every row that is noted as a return until the tables contain it, or the customer is erased again.

**Test.** Seed 855 of `late::every_kept_version_comes_to_what_was_acknowledged_once_the_journals_are_back`, in `updates`.

**Cost.** Such a row stays in the log for a few versions more.

**Heirs.** `a_row_that_was_taken_while_a_return_was_lost_passes_for_no_return_that_an_older_table_contains` is this history.
