# X101. Cancelled trainings passed a spent limit

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** Another member's table changed, and three trainings that were cancelled before their end went uncounted.

**Cause.** A member took a training on its own unchanged inputs for a repeat, and only its finished towers could show otherwise.

**Fix.** The stream of training opens with the bank's digest of all that the members train on, and of the noisy labels. A training with a new digest counts, or is refused, before its first step. The limit only ever restrained an honest bank, so its word will do. The digest is salted, and depends on no true label. It shows a member only whether the training is a repeat, as the gradients did. A run keeps its first digest, or a liar could have it count anew in each term.

The checkpoints of commit groups 1, 4, 16 and so on are still compared, in case another member lies about its table.

**What else was tried.** Comparing checkpoints alone let 12 steps commit in the tester's case, since the first checkpoint was the same. A digest of every step would be exact even against a liar, but needs a put before each step is sent, or leaves holes after a crash. The manifest's digests of the tables would count a repeat whenever today's rows had changed beside an unchanged history.

**Tests.** `consent::trainings_beyond_the_yearly_limit_halt_but_retries_refits_and_amendments_are_free`, and in `allowance::tests`, `a_training_on_other_shared_inputs_counts_before_its_first_step_and_once_in_a_run` and `a_retry_that_differs_at_a_checkpoint_counts_although_it_never_ends`.

**Cost.** A change to another member's table makes a training count, even if it is in a row that has no label. That was already so of the member's own table. A repeat of a training from before 8.0.0 counts too. Notes have two new fields, and older ones open unchanged.
