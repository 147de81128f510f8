# UO5. `restore` advised a snapshot of an abandoned history

A tester, a model, found it.

**Trigger.** A consortium upgraded, made version 4, went back to 7.0.0, made another version 4, and upgraded again, all with one backup folder. `restore` refused the newest snapshot, and advised one with the first version 4 beforehand. The store then had two manifests for that number, and `reasons` failed.

**Cause.** It took a fork for a store that had lost something.

**Fix.** As for [UO1](8-UO1-a-backup-saved-an-abandoned-patch.md): it advises no snapshot of an abandoned history. The snapshots in between count as evidence too, since the store may have forgotten that version. One that the operator names is still restored.

**Cost.** None.

**Test.** `a_history_that_every_member_has_gone_back_on_is_neither_missed_nor_restored`.
