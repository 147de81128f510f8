# B7. The bank's own note passed for a lost update, and all scoring stopped

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The bank's log was deleted in several passes under running nodes, and restored. Every submission was in the backup and both journals, yet positions were reported lost, and every application got 503.

**Cause.** The note that precedes a put-back reached the journal only at the end of a look, and a look failed early while the store kept losing batches. At the bank, the loss of a note cannot be told from that of an update.

**Fix.** A note goes to the journal from memory, as soon as it is stored. A look that cannot mend the store still brings the journal forward.
Journalling a note before its put was rejected: a store that refused every put would fill the journal with notes, and push updates out.
A note could still be lost before any journal had it, as on a full disk. So the bank's notes now go to streams of notes, like any member's, whose loss needs no repair. Its copies of erasures and its write-offs do not.

**Test.** `a_note_that_is_lost_as_soon_as_it_is_written_is_no_lost_update` and `a_note_of_the_banks_that_no_journal_has_is_no_lost_update`.

**Cost.** One sync of the journal for each note. Each of the bank's embedders may write one more stream.
