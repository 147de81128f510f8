# X102. After a restore, new IDs counted twice

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** 150 additions counted as 300, and later customers were refused.

**Cause.** An embedder admitted them again before its disk had put the first note back, and the count added up the notes' lengths.

**Fix.** Once a note of this month is read, its distinct IDs count in place of its length. The audit counts distinct IDs too.

**Test.** `new_ids::tests::an_id_that_two_notes_have_counts_once`.

**Cost.** A node holds the 8-byte prefix of each new addition once more.
