# U40. A journal that returned late erased a customer whom the bank had added again

Found by an independent tester who attacked the fix of [U39](U39-clocks-ordered-a-journals-entries.md).

**How it showed.** The bank's store lost an erasure while the only journal was away, and the operator repeated it in a repair. The bank added the customer again, and five versions later the journal came back and erased them.

**Cause.** The sweep drops an erasure and the return that follows it once every kept table contains both. Nothing was then left to outrank the journal's erasure.

**Fix.** The sweep keeps an erasure that a repair has handed in, and the row that added that customer again.

**A second fix.** If the repair left the erasure out, the log never knew of it, so the sweep took the customer's return for any other row. But it moves every row that it drops to the archive.
A journal that brings an erasure back late now reads the archive too, and leaves out each customer who has a newer row there. A repair's row does not count, since it may be older than the erasure.

**A third fix.** The archive keeps a row for `explain_days`, and a journal may stay away for longer. Any position that the bank's store has lost may have held an erasure, so any customer's first row after a loss may be their return.
The bank's sweep now treats it as one. It keeps that row until every kept table contains it, and then keeps the customer's name in its place. The archive is still read, for an erasure whose position went to another submission and was never marked as lost.

**Test.** `a_journal_that_comes_back_late_does_not_erase_a_customer_who_has_returned_since_the_repair` and `a_journal_that_comes_back_late_does_not_erase_a_customer_who_has_returned_twice`, in `updates`.
For the second fix, `a_journal_does_not_erase_a_returned_customer_whose_erasure_the_repair_left_out` and `only_a_swept_row_that_is_newer_ends_a_late_journals_erasure`.
For the third, `a_journal_that_outlasts_the_archive_erases_only_those_who_have_not_returned`.

**Cost.** One row stays in the bank's log for each such customer, until they are erased. An embedder whose journal brings an erasure back after a repair reads all that has been archived since, and takes no update meanwhile.
After a loss that no journal has filled, the bank's log keeps the hash of the ID of each customer who is updated from then on. That is 32 bytes, once for each customer and loss, for good. The other members' logs keep none.

**Heirs.** `a_late_journal_does_not_erase_a_customer_who_has_returned_since_the_repair`, which showed that [this bug had come back](6-U40-a-late-journal-erased-a-return-again.md).
