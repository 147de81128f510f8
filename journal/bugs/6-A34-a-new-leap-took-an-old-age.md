# A34. A new leap took the age of an alert that was taken back

**Found by** a tester (a model) of the core.

**How it showed.** In the fourth of an alert's five versions, payroll took its leap back by update and made it again. Two versions later none of ten had a `replay`, and all were certified approvals.

**Cause.** The history saw only the last updated view, and kept the age if that was near the sealed one.

**Test.** `a_leap_that_is_made_again_between_versions_starts_its_count_again` is expected to fail.
