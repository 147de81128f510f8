# V14. Labels that were exported before the first training were not counted after a restore

**How it showed.** The bank exported its labels, went back to a backup, exported again and trained. A member then had two noisy labels for each customer, and `status` said one draw.
The case is `forgotten_label_draws_are_not_counted.py`.

**Cause.** The first export did without the members, since one that grades needs labels before it starts a node. So nobody kept a note of the draw.

**Fix.** Before the first version, an export opens a term with every member whose trainer answers, hears their notes, and leaves its own. It waits until there are two such members, and says so.
A trainer needs no table for that. If none of those members keeps its note, the draw is still forgotten, as any draw is when every member's store is old.

**Test.** `training::labels::so_is_one_that_was_exported_before_the_first_training`.

**Cost.** A first export needs two members' trainers, where it needed none.
