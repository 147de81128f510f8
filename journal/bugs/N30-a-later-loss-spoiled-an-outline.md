# N30. A loss of entries under one version spoiled the reasons of the version before

**How it showed.** Found by an independent tester of the promises. The bank's store was put back to a backup from after version 1 had been replaced. Version 1's reasons then failed, and later cited an erased row.

**Cause.** An outline is read along the chain of entries up to the newest, and it was filed only in the next run, a night later.

**Fix.** The leader files it as soon as the run that replaced the version has ended. If entries are lost even before that, `export slopes` says that the outline is lost.

**Test.** `intake::memory::a_replaced_versions_reasons_outlast_a_later_loss_of_entries`.

**Cost.** The same reading is done earlier. No order waits for it.
