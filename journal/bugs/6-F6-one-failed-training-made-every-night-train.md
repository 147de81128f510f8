# One rejected training made every later night train towers (F6)

**Found by** a tester (a model) of a lender's work.

**How it showed.** A gate passed refits, and not the new towers. Every night after that trained again, and none published today's data. The members' consent was spent in as many nights, and the nights then halted.

**Cause.** Towers stayed due until a run published some.

**Fix.** A night's training begins the interval again, whatever comes of it, and the night after a failed one refits. So it does when towers are due every night, or after an amendment. Only with no version, or with towers that learnt from reversed labels, does every night still train.

**Test.** `after_a_night_whose_towers_fail_the_next_ones_refit_until_towers_are_due_again`.

**Cost.** After a training that failed for a passing reason, new towers wait a whole interval unless somebody runs `tribunal train`.

**What a tester (a model) of the fix found.** After an amendment that no refit can serve, every second night still trained. The record now has the charter under which towers were trained in vain, and the nights wait out the interval, as `an_amendment_whose_towers_are_rejected_does_not_make_the_later_nights_train` shows. Those nights halt if they cannot refit. After an expulsion, a night was also spent on a refit that could not work, so there each night trains.
