# U144. A repair undid the return of a customer who had been erased twice

**How it showed.** A customer was erased and came back. A second erasure was lost with the bank's log, and the bank then added them once more. After `repair lost-updates --erase`, they were unknown, with no warning.
It did not happen without the first erasure. An independent tester found it.

**Cause.** A row was good if it knew of all its customer's erasures, or was numbered after all of them. This one knew of the first, and was numbered after the one that the repair made again.

**Fix.** Each erasure may be passed in either way.

**Test.** `a_row_may_know_of_one_erasure_and_follow_another`.
