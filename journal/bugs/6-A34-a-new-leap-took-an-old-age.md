# A34. A new leap took the age of an alert that was taken back

**Found by** a tester (a model) of the core.

**How it showed.** In the fourth of an alert's five versions, payroll took its leap back by update and made it again. Two versions later none of ten had a `replay`, and all were certified approvals.

**Cause.** The history saw only the last updated view, and kept the age if that was near the sealed one.

**Fix.** The watch notes each update that makes a leap of its own in a row with a sealed alert, and the history then starts the count again.

**Test.** `a_leap_that_is_made_again_between_versions_starts_its_count_again`, seen to fail without the fix.

**Cost.** A row that swings by more than the threshold between versions keeps its alert, as one that does so from table to table already did.

**The rest.** If both updates came after the candidate was examined, it was sent only the last, and the old age stood. Now the watch counts such leaps, and a history says how many its run heard of. If the two differ at a switch, the count of versions starts again, even if the candidate has ended or cleared the old alert. That alert then lasts one version longer than it need.
`so_does_one_that_is_made_again_after_the_candidate_was_examined` was expected to fail, and now passes. `a_switch_starts_the_count_again_only_for_a_leap_that_the_history_has_not_heard_of` has the clearing.
