# E1. A customer who had once been erased lost the members' rows on coming back a second time

**Found by** a tester (a model) of updates, and by one of recorded requests.

**How it showed.** A customer was erased and added again, and payroll sent a row that all its later tables had. Six nights later the bank withdrew them, and then added them once more. Payroll was present with no record in 10 of 10 answers, which were certified approvals.

**Cause.** Only a roster recorded that a life had been sealed. Off the roster, a run kept a member's row for anyone ever erased only if the log still had a good one, and the log had dropped that.

**Fix.** A version's list of lives has every customer whose return the bank's table contains, on the roster or off it. The members keep those among their strangers. That also covers a member that never sent a row, and the next run mends what 5.0.0 left, since the bank's log keeps each return for good. A member also keeps the head of its last row for a returned customer, for a run whose bank table lacks the return.

**Test.** `the_members_tables_still_count_for_a_returned_customer_who_leaves_and_comes_back`, and `a_members_last_row_for_a_returned_customer_leaves_its_head`. The seeded schedules never let a customer leave the roster. `the_invariants_hold_over_many_nights` does, and the old rule fails 11 of its 250 schedules in this way.

**Cost.** 48 bytes in each version for each returned customer who has left, and one head in a member's index for each who has not. Members learn no new key.
