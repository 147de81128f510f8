# TD6. A trainer with an empty disk cannot end a withdrawal that only embedders remember

A tester, a model, found it while checking the fix for TO7. It is open.

**Trigger.** A member withdrew its consent to raw columns, and its store was restored to before that. The trainer then started with consent, on an empty disk. Raw updates were still refused. Starting it once without consent, and then with it, ends that, as the error says. The fix caused it, and it fails safe.

**Cause.** The trainer sees no note and writes none, and no embedder puts its own copy back in the store (`member/consent_note.rs`).

**What to try.** Have embedders put it back.

**Test.** `a_trainer_with_an_empty_disk_ends_its_withdrawal_after_a_restore` is expected to panic.
