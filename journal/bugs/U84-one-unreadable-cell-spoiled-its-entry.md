# U84. One unreadable cell withheld every row of its entry, and `reasons` explained those

An independent tester read this from the fix of [N24](N24-a-rollback-reads-a-lacking-column-as-null.md), and a test then showed it on real processes.

**How it showed.** One update had two rows, and after a rollback the version could not read a cell of the second. The member counted as missing for both customers, but `reasons` explained the first as if its row had been scored.

**Cause.** The embedder judged a whole entry, and `reasons` one row. With `--accept-data-change`, the embedder would likewise read the column as null in all of the rows, and `reasons` only in that one.

**Fix.** If an entry has such a cell, the embedder judges and bins each row alone.

**Test.** `an_unreadable_cell_withholds_only_its_own_row`, in `intake/nights.rs`, was seen to fail without the fix.

**Cost.** Such an entry was binned much more slowly, until [U89](U89-an-absent-column-was-judged-row-by-row.md) was fixed.
