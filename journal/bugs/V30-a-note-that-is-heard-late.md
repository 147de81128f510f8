# V30. A forgotten draw is not counted if its note is heard late

This bug is open.

**How it showed.** Found by a developer while reading the fix of [V14](V14-a-first-export-left-no-note.md). The bank exports labels before its first version, and then loses its ledger, its store and its coordinators' disks.
The members that hold the note are away from the next two exports, and the labelled customers change between those. When the members return, `status` still counts one draw.

**Cause.** A note counts as forgotten only if its serial is no lower than the record's, and the record's has passed it by then.

**What a fix would take.** Each note would have to name the first draw of its history, and the record would have to list the foreign histories that it has counted. That has not been tried.

**Test.** `record::draws::tests::a_forgotten_draw_is_counted_even_if_its_note_is_heard_late` in `commit` is expected to fail.
