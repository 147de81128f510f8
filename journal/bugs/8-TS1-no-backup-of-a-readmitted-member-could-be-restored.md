# TS1. No backup of a readmitted member could be restored

A tester, a model, found it in the first fix for X7. No release had it.

**Trigger.** A member was expelled and admitted again with an empty store, and its trainer kept its disk. `restore` then refused every later backup as "from before" the admission.

**Cause.** The trainer copies its notes of earlier signatures into the new store. A snapshot's log was judged by those notes too, so it seemed older than itself.

**Fix.** A log is judged by `signed/` alone, as the nodes already did.

**Test.** `backups_of_losses::snapshots_are_compared_and_restored_only_within_one_log`.
