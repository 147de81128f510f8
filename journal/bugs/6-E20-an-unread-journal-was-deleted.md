# E20. A journal that could not be read for a moment was deleted

**Found by** a reviewer (a model) of the design, as a lead.

**How it showed.** With a disk that failed one listing or read at the start, as when a process has too many open files, the journal's updates were gone afterwards. They are the only copy after a restore of the store.

**Cause.** A failed listing passed for an empty disk, so the first file's number was used again, and the file was deleted when that write failed too. A failed read passed for an empty file, which tidying deletes.

**Fix.** The journal writes only once it has listed its files, and deletes only files that it has read. It tries the others again at each tidying.

**Test.** `a_journal_that_could_not_be_read_at_first_loses_nothing`.

**Cost.** A file that can never be read stays on the disk, and is logged at each tidying.
