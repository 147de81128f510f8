# J14. A new month of usage halted as shuffled

**Trigger.** One column correlated at .5 with the month before, and four did not at all. Every month halted.

**Cause.** The check asked for one column that correlated at .75, and not for more resemblance than strangers have.

**Fix.** Identity halts only if no column resembles its last values beyond chance, or if every column has lost half of what is usual for it. See [the four tests](../four-tests-of-broken-data.md).

**Cost.** A restless table is guarded less well against a partial shuffle than the old rule, which halted on everything, seemed to guard it.

**Test.** `new_months_of_usage_pass_and_a_shuffled_one_does_not` and `rows_that_are_far_less_alike_than_usual_halt_until_that_is_accepted_once`.
