# TO3. In a trial, `start` gave back a consent that was deleted

**Found** as a lead in the review of 7.0.0, and shown by a tester (a model). Payroll deleted its trainer's consent. `start` wrote it back, unlimited, and `train` read the raw columns.

**Cause.** Any trainer with no word on consent was taken for one of release 4.

**Fix.** Consent is given only if no trainer of the folder has any, not even the bank's. The manual promises that for a trial of release 4, so the conversion stays.

**Cost.** None.

**Test.** `without_consent_only_a_graded_table_or_the_banks_own_is_taken`, whose last step used to require the bug. `what_release_4_stored_gives_the_same_answers` shows the conversion.
