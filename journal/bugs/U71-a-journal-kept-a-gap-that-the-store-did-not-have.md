# U71. A journal kept a gap that the store did not have

**How it showed.** An independent tester attacked the fix of [U61](U61-an-embedder-on-an-empty-folder-forked-the-log.md). One of the bank's embedders ran on an empty folder while the other took two erasures, and was then restarted with its store.
Later the store was put back to a backup, and the other embedder's disk was lost. The two erasures were reported as lost, although the first embedder's journal was sound and should have had them.

**Cause.** In the empty folder the embedder marked its peer's positions as lost, and its journal counted them as copied. A running embedder copies such positions again when it finds them in the store, but it finds that by comparing the store with its memory, which a restart clears.

**Fix.** When a journal is opened, it works out which positions were marked as lost when it last copied them. If the store has any of those, the embedder copies the log again from the first. No format changes.

**Test.** `u71_a_journal_copies_what_it_had_marked_as_lost_once_a_restart_finds_it_in_the_store`, in `crates/updates/src/tests/restores.rs`. Nobody else has yet tried to break this fix.

**Cost.** After such a restart, the journal holds the entries that follow the gap twice. If the gap's entries are too old to be copied, that recurs at each start until the journal's record of the gap expires.

**Heirs.** `a_journal_copies_what_it_took_for_lost_in_an_empty_folder_once_it_has_its_store_again` is this history.
