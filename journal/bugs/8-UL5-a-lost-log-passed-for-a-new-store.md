# UL5. A store that had lost its log passed for a readmitted member's

A tester, a model, found it. The fix for TS2 had caused it.

**Trigger.** Payroll backed up, and runs went on until that snapshot's versions were forgotten. Its store then lost the whole log. `backup` and `restore` both exited 0 without the updates.

**Cause.** A store counted as new if all its versions were later, but every store forgets versions.

**Fix.** It must also share none of the objects that a store keeps for good and that no node's disk puts back: its charters, and the notes on its towers.

**Cost.** None.

**Test.** `a_store_that_has_forgotten_its_versions_and_lost_its_log_is_not_taken_for_a_new_one`.
