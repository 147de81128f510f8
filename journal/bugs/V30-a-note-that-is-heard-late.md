# V30. A forgotten draw was not counted if its note was heard late

**How it showed.** Found by a developer while reading the fix of [V14](V14-a-first-export-left-no-note.md). The bank exports labels before its first version, and then loses its ledger, its store and its coordinators' disks.
The members that hold the note are away from the next two exports, and the labelled customers change between those. When the members return, `status` still counted one draw.

**Cause.** A note counted as forgotten only if its serial was no lower than the record's, and the record's had passed it by then.

**Fix.** From the first term that lacks a member until one hears them all, the record lists the notes that it has had and the draws that have been in use. Any other note from that time is a forgotten one, whatever its serial.
It is counted with those draws on top. That also covers a backup from before the first version, which naming each history by its first draw would not have.

**Tests.** `a_forgotten_draw_is_counted_even_if_its_note_is_heard_late` and the two after it, in `commit/src/record/draws.rs`.
Those cannot see the coordinator's half of the fix, which says whether a term has heard everyone. So a later tester wrote the process test `a_forgotten_draw_is_counted_once_the_member_with_its_note_is_back`,
in `training::labels`, and saw it fail with either half undone.

**Cost.** The record lists up to 64 notes while a member is away. If the backup itself was made during that absence and after a new draw, the count can be too high, which is the safe side.

**Attacked.** An independent tester found V39, which is open. Their run on real processes passed without this fix too, because its table shrank between the exports. The labelled customers must grow, or the note's serial does not rise.
