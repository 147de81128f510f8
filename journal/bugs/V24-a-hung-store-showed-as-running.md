# V24. A bank's store that hung showed as `running`

**How it showed.** Found by the review of 1.0.0. The bank's store stopped answering while the labels were being stored, and `status` said `running`, and waited for nobody.

**Cause.** Only small calls to the store were timed. Large ones cannot be, since they rightly take minutes, and a pause can unseat the leader.

**Fix.** During a term the leader makes a small write every 5 s, and the run is paused while one has taken over 10 s. That covers every stage, and needs no change to the calls themselves.
A store that hangs on one object alone still shows as `running` until that call times out.

**Test.** `training::hangs::a_store_that_hangs_while_the_labels_are_read_is_a_pause`.

**Cost.** A run writes and deletes 64 KB every 5 s.
