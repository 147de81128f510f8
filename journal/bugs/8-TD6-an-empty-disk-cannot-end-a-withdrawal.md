# TD6. A trainer with an empty disk could not end a withdrawal that only embedders remembered

**Found by.** A tester, a model, while checking the fix for TO7, which caused it.

**How it showed.** A member withdrew its consent to raw columns, and its store was restored to before that. The trainer then started with consent, on an empty disk. Raw updates were still refused.

**Cause.** The trainer saw no note and wrote none, and no embedder put its own copy back in the store.

**Fix.** An embedder puts a withdrawal back, if the store has the served version. It never puts back a consent, which might replace a withdrawal that has just come.

**Tests.** `a_trainer_with_an_empty_disk_ends_its_withdrawal_after_a_restore`, and `intake::consent::a_withdrawal_outlasts_a_restore_and_the_loss_of_every_disk_until_a_trainer_consents`.

**Cost.** None.
