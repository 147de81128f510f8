# A member's `audit` omitted a rollback's run (F17)

**Found by** a tester (a model) of a lender's work.

**How it showed.** The rollback's signature was listed under the run that had sealed the version, with that run's time.

**Cause.** The note of a signature was made later, from the manifest, which names only the run that sealed it.

**Fix.** The trainer writes the note as it signs, with the run that asked and the time. Older notes are listed as before.

**Test.** `a_rollbacks_signature_is_listed_under_its_own_run`.

**Cost.** One more small write to the store before a signature leaves.
