# K9: `check` faulted right answers after the bank's store was put back

**Found by** our own fault runs, and then a tester (a model) of recorded requests, who repeated it.

**How it showed.** `check` faulted half of the answers that it had passed before the store was put back.

**Cause.** It took the overlay's new beginning for the version's first change, and so recomputed earlier answers with no updates.

**Fix.** It recomputes from the entries that survive. An answer at a lost revision is held to the last values before it. If it differs, it is counted as `lost`: the check fails, and calls no promise broken. See [History outlasts a loss](../history-outlasts-a-loss.md).

**Test.** `check_recomputes_the_answers_around_a_loss_and_faults_none_of_those_in_it`.

**Cost.** At a lost revision, a wrong answer cannot be told from a right one.
