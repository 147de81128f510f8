# W40. Trainings under `"unlimited"` counted as none

**Found by** a tester (a model) of the clients.

**How it showed.** After three trainings, a member set a limit of two. Its `status` said "0 of 2", and a fourth was published.

**Cause.** A training with no limit left no note.

**Fix.** Each training on raw columns leaves its note. Those that earlier releases did not note stay uncounted.

**Test.** `trainings_from_before_a_limit_was_set_count_against_it`, which fails without the fix.

**Cost.** Two small writes in each training.
