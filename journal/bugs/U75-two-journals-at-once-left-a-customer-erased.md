# U75. Two journals that came back at once left a returned customer erased

An independent tester of the fix of [U58](U58-a-late-journal-blanked-the-banks-history.md) read this from the code, and a developer showed it on the log.

**How it showed.** One journal had to append an erasure again, while another put the customer's return back in its place. Each had read the log before the other wrote. The erasure then stood after the return.

**Cause.** Two appends cannot pass each other, since only one gets the next position. But putting an entry back does not move the head, so it stops no append.

**Fix.** Once it has nothing left to put back, each journal looks for an entry that was put back and is followed by an older one that was moved. It copies the newer one to the head.
Both write before they look, so at least one finds it. An embedder looks again when it starts, in case it died in between.

**Test.** `returns::two_journals_that_come_back_at_once_leave_no_returned_customer_erased`, in `updates`.

**Cost.** If the log has a moved entry, an embedder reads its indexes once more when it starts or recovers. The older entry may be served for the moment before the copy.

**Heirs.** `journals_that_come_back_at_once_leave_no_returned_customer_erased` interleaves their calls to the store.
