# X8. A repair skipped a listed erasure once a journal had put back an earlier row

**Found by** a tester (a model), in 7.0.0. `--erase ID --erased-at newer` exited 0, and the customer was still scored.

**Cause.** With no open gap, the command dated the erasure before all that had been put back, so the row that had come back passed for a return.

**Fix.** [One path](../one-path-for-a-repair.md). What a journal has put back has survived from inside the loss, and an erasure that is called `newer` ends it. With no gap, a row beyond that may be a return or not, so the repair fails and asks for the position. So does an erasure of which nothing is said, if the customer's return has been put back.

**Tests.** `a_listed_erasure_ends_a_row_that_a_journal_has_put_back`, and `tests::repair_schedules` in `updates`.

**Cost.** A needless `--erase` with no position now erases again, so members must send any waiting row for that customer once more.
