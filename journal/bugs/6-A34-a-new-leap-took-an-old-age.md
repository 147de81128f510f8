# A34. A new leap took the age of an alert that was taken back (open in part)

**Found by** a tester (a model) of the core.

**How it showed.** In the fourth of an alert's five versions, payroll took its leap back by update and made it again. Two versions later none of ten had a `replay`, and all were certified approvals.

**Cause.** The history saw only the last updated view, and kept the age if that was near the sealed one.

**Fix.** The watch notes each update that makes a leap of its own in a row with a sealed alert, and the history then starts the count again.

**Test.** `a_leap_that_is_made_again_between_versions_starts_its_count_again`, seen to fail without the fix.

**Cost.** A row that swings by more than the threshold between versions keeps its alert, as one that does so from table to table already did.

**Open.** If both updates come after the candidate was examined, it is sent only the last, and the old age stands. If that candidate is the alert's last version, the new leap is accepted at once. An inherited peak would have to say whether its leap came after the revision that the run read, which has not been tried. `so_does_one_that_is_made_again_after_the_candidate_was_examined` is expected to fail.
