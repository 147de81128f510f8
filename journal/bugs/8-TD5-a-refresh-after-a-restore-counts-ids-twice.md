# TD5. A refresh just after a restore counts added IDs twice

A tester, a model, found it while checking the fix for X102. It is open.

**Trigger.** The bank added 150 customers by update, and its next table had them. A member's store was put back to before that, and a refresh was waiting when its nodes started. Its audit counted 300, its whole allowance, so it was missing for the next 100 customers. 7.0.0 does the same.

**Cause.** By reading, the trainer counts the run's list before the embedder's disk has put the note of additions back. `Seen::count_by_ids` in `member/new_ids` compares such notes only with each other.

**What to try.** Count the union of the notes and the runs' lists.

**Test.** `an_id_that_a_roster_and_a_note_of_additions_both_have_counts_once` is expected to panic.
