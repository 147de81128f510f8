# U74. A journal puts swept entries back without their rows, and `reasons` explains other ones

Found by an independent tester of the fix of [U58](U58-a-late-journal-blanked-the-banks-history.md). The build before that fix has it too. **It is open, and no fix has been tried.**

**How it showed.** The bank updated 20 customers, who were scored, and updated them again. One embedder was down until a sweep had archived the first rows. The store was then put back, and that embedder started first.
`reasons` gave other values for all 20 decisions, with no warning. No disk was lost, and no score was wrong.

**Cause.** That embedder's journal has the entries as the sweep left them, and the restore took the archive away. Putting them back ends the loss, and the other embedder sees nothing lacking. `row_as_of` then falls back on an earlier row.

**The fix to try.** Let a swept entry say that it has lost rows, and refuse if the archive lacks them. Better still, let a journal that has the whole entry restore the archive.

**Test.** `u74_swept_entries_come_back_without_their_rows`, in `known_issues`, is expected to fail.
