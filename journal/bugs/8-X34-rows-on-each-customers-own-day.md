# X34. Rows dated by each customer's own day reached 4% of the loans

**Found** by a tester, a model, in 7.0.0. Only those who were paid on the 28th had a record in training, and `matched` said 1.0.

**Cause.** Each day was a whole snapshot. The bank compared a history's coverage with the served version's, and never with today's.

**Fix.** A snapshot is a month's rows, and each customer's latest counts. Runs and reports give `matched_loans`. The bank halts if that is under half of the member's share of today's customers, unless it is accepted or the served version had it too.

**Test.** `spellings::snapshots_give_the_same_rows_in_any_zone_and_on_any_day_of_their_month`, and `training::ages::a_history_that_few_loans_find_or_that_is_todays_table_halts_until_it_is_accepted_once`.

**Cost.** With daily snapshots the join sorts a month of rows for each loan, where it sorted one. Someone who leaves in mid-month keeps their row for one more month.
