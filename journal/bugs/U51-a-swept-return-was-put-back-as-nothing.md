# U51. A journal put a swept return back as nothing, and the backup's erasure stood for good

Found by an independent tester of the operator's tools.

**How it showed.** The bank erased a customer, backed up its store, and added the customer again. Some nights later a sweep dropped both entries, and a new embedder copied the swept log to its journal.
When the store was put back, that journal closed the loss, and every later run left the customer off the roster.

**Cause.** A sweep drops a return only after the erasure, but a backup brings the erasure back alone.

**Fix.** An entry lists the erased customers whom it adds again, and no sweep drops that list. So every copy of the entry ends the erasure, with or without its rows.

**Test.** `returns::a_journal_that_has_only_the_swept_log_puts_a_return_back`, in `updates`.

**Cost.** An entry has one more field, and the bank's log keeps the hash of the ID for each return for good.

**Heirs.** `a_journal_that_has_only_the_thinned_log_puts_a_return_back` is this history.
