# X101. Cancelled trainings passed a spent limit

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** Another member's table changed, and three trainings that were cancelled before their end went uncounted.

**Cause.** A training on the same inputs was taken for a repeat, and only its finished towers could show otherwise.

**Fix.** The checkpoints of commit groups 1, 4, 16 and so on are noted and compared as the finished towers are. One that differs counts the training, and beyond the limit halts it before that group commits. Those inputs then never pass for a repeat again.

**Still open.** A training that is cancelled before the first compared checkpoint at which it differs is not counted. In the tester's case, the first such training committed 12 steps before it was counted and halted, and the next two none. Closing that needs a digest of every step, or the bank's word that the other members' inputs have changed, which would tell each member something of the others.

**Test.** `allowance::tests::a_retry_that_differs_at_a_checkpoint_counts_although_it_never_ends`. `a_retry_that_differs_counts_wherever_it_is_cancelled` is expected to fail.

**Cost.** A few more notes for each training, with a new field `step`, and a reading of all the notes at each of those checkpoints. Older notes open unchanged.
