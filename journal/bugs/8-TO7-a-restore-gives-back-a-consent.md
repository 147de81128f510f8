# TO7. A restore gave back a withdrawn consent

**Found by.** A tester, a model, in this round.

**How it showed.** With the store put back and no trainer running, an embedder that had restarted embedded raw rows again.

**Cause.** The withdrawal was only in the store and in memory.

**Fix.** Embedders and trainers keep the newest note in `consent.json` on their disks. Trainers need it too, or one that consents again would see no withdrawal to end.

An embedder with an empty disk, on a restored store, still learns of it only from a trainer.

**Test.** `intake::consent::a_store_from_before_a_withdrawal_does_not_give_the_consent_back`.

**Cost.** One small file.
