# One rejected training made every later night train towers (F6)

**Found by** a tester (a model) of a lender's work.

**How it showed.** A gate passed refits, and not the new towers. Every night after that trained again, and none published today's data. The members' consent was spent in as many nights, and the nights then halted.

**Cause.** Towers stayed due until a run published some.

**Fix.** A night's training begins the interval again, whatever comes of it, and the night after a failed one refits. So it does when towers are due every night, or after an amendment. Only with no version, or with towers that learnt from reversed labels, does every night still train.

**Test.** `after_a_night_whose_towers_fail_the_next_ones_refit_until_towers_are_due_again`.

**Cost.** After a training that failed for a passing reason, new towers wait a whole interval unless somebody runs `tribunal train`.
