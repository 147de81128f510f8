# UO3. `--accept-losses` could not give up a damaged object

A tester, a model, found it.

**Trigger.** One bit of a file of decisions was flipped, and the folder had no sound copy. Every backup failed from then on, with the flag too, and that complaint hid any later one.

**Cause.** Only absent objects could be given up.

**Fix.** So can damaged ones with no sound copy. Snapshots keep the damaged bytes, and `restore` puts those back without failing.

**Cost.** None.

**Test.** `a_damaged_object_with_no_sound_copy_can_be_given_up`.
