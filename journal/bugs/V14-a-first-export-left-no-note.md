# V14. Labels that were exported before the first training were not counted after a restore

**How it showed.** Found by the review of 1.0.0. The bank exported its labels, went back to a backup, exported again and trained. A member then had two noisy labels for each customer, and `status` said one draw.
The case is `forgotten_label_draws_are_not_counted.py`.

**Cause.** The first export did without the members, since one that grades needs labels before it starts a node. So nobody kept a note of the draw.

**Fix.** Before the first version, an export opens a term with every member whose trainer answers, hears their notes, and leaves its own. It waits for two of the members that have enlisted a trainer, and says so.
A trainer needs no table for that.
Every coordinator keeps the newest note on its own disk too, so a draw is forgotten only with every copy of its note. One that is heard late was [V30](V30-a-note-that-is-heard-late.md).

**Tests.** `training::labels::so_is_one_that_was_exported_before_the_first_training`, and `a_coordinators_disk_is_enough_to_count_a_forgotten_draw`.

**Cost.** A first export needs two members' trainers once they have enlisted, where it needed none. At first it always did, which was [V31](V31-the-tutorials-export-waited-for-ever.md).
