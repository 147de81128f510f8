# TD5. A refresh just after a restore counted added IDs twice

**Found by.** A tester, a model, while checking the fix for X102. 7.0.0 does the same.

**How it showed.** The bank added 150 customers by update, and its next table had them. A member's store was put back to before that, and a refresh was waiting when its nodes started. Its audit counted 300, its whole allowance, so it was missing for the next 100 customers.

**Cause.** The trainer counted the run's list before the embedder's disk had put the note of additions back, and such notes were compared only with each other.

**Fix.** They are also compared with the month's counted lists, whichever is read first. The audit does the same.

**Test.** `new_ids::tests::an_id_that_a_roster_and_a_note_of_additions_both_have_counts_once`.

**Cost.** In a month with additions, `audit` reads the pages of that month's new IDs.
