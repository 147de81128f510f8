# U74. A journal puts swept entries back without their rows, and `reasons` explains other ones

Found by an independent tester of the fix of [U58](U58-a-late-journal-blanked-the-banks-history.md). The build before that fix has it too.

**How it showed.** The bank updated 20 customers, who were scored, and updated them again. One embedder was down until a sweep had archived the first rows. The store was then put back, and that embedder started first.
`reasons` gave other values for all 20 decisions, with no warning. No disk was lost, and no score was wrong.

**Cause.** That embedder's journal has the entries as the sweep left them, and the restore took the archive away. Putting them back ends the loss, and the other embedder sees nothing lacking. `row_as_of` then falls back on an earlier row.

**Fix.** A pack now names each object of the archive that has its swept rows, and every copy of its entries carries those notes. `row_as_of` refuses if such an object is absent and may have had the row.
That also covers a backup that has a swept pack without its archive. A journal that copies swept entries copies their archived rows too, and puts those back first, so it does not matter which embedder starts first.
`updates/expired` tells what has expired from what is lost, and lets sweeps drop those notes.

**What would not do.** A journal that has the whole entries cannot rebuild the archive, since it does not know under which version each row was dropped. An erased row would be cited for a later version that never had it.

**Tests.** The four in `updates/src/tests/archive.rs`. The two whose names begin with `u74` were seen to fail without the fix. The script `u74_swept_entries_come_back_without_their_rows` now holds.

**Cost.** Packs and journals have one more field each, so an earlier build cannot read them. A pack's index grows by about 150 bytes for each of its objects in the archive. A journal that catches up takes as much room as one that was never down.
If an object is lost for good, `reasons` refuses under that version and earlier ones for every customer who has no later row, since nobody knows whose rows it had. Sweeps by earlier builds left no notes, so their rows are not guarded.

**Since 5.0.0** the log is made of [streams of batches](../streams-of-batches.md), and the test is `intake::late_journals::an_embedder_that_started_after_a_row_was_replaced_puts_it_back_for_its_decisions`.
