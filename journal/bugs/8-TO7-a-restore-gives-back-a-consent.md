# TO7. A restore gave back a withdrawn consent

**Found by.** A tester, a model, in this round.

**How it showed.** With the store put back and no trainer running, an embedder that had restarted embedded raw rows again.

**Cause.** The withdrawal was only in the store and in memory.

**Fix.** Embedders and trainers keep the newest note in `consent.json` on their disks. Trainers need it too, or one that consents again would see no withdrawal to end.

That left an embedder with an empty disk, on a restored store, which learned of the withdrawal only once a trainer ran. So trainers also sign the note and send it as they enlist. The coordinators keep it with the member's stays, and show it in every question for changes. An embedder takes only a withdrawal from there. Having it withhold rows until a trainer spoke would have stopped sound updates whenever the trainers were down.

**Test.** `intake::consent::a_store_from_before_a_withdrawal_does_not_give_the_consent_back`, `a_withdrawal_outlasts_a_restore_and_the_loss_of_every_disk_until_a_trainer_consents` and `the_bank_can_show_a_withdrawal_but_can_neither_end_nor_forge_one`.

**Cost.** One small file. The bank is told of a withdrawal at once, and not only by the rows that are withheld.
