# U54. A retry of an entry that a journal had moved undid a newer row for good

Found by a developer, in two of about 1,300 random histories of the log with true clocks.

**How it showed.** A journal appended a lost submission again, without the row of a customer who had a newer one. The store was put back once more, and the other embedder, which had heard of none of this, took a retry of that submission for new.
When the journal came back, the retry's old row went on standing.

**Cause.** A journal looks for what a retry has undone only among the customers of its own entries, and the entry that it had moved no longer named that one.

**Fix.** If it has such an entry, it also looks among the customers of the log's submissions with the same IDs.

**Test.** `restores::a_retry_of_what_a_journal_has_moved_undoes_nothing`, in `updates`, replays both histories.

**Cost.** Such a recovery reads the log's indexes once more.

**Heirs.** No entry is moved now. `a_retry_of_what_a_journal_has_put_back_and_the_store_has_lost_again_undoes_nothing` is this history.
