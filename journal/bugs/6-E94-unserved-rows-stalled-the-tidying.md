# E94. One customer's many unserved rows stalled a member's updates

**Found by** a tester (a model) of the clients, in two runs of five.

**How it showed.** With the coordinator down, payroll sent 80,000 rows for one customer, and the bank erased another. Payroll's next update was not acknowledged in 200 s.

**Cause.** From reading, not from a profile: the tidying asked of each unserved row whether it is unordered, and each answer read all the lower rows. Commits wait for the tidying.

**Fix.** One pass finds the batches that were parted from a lower one, and compares each only with those that its head does not list as seen. Only their rows are asked about. No other row can be unordered, so the result is the same.

**Test.** `parted_batches_are_found_with_a_few_questions_a_row` counts the questions of the new pass.

**Cost.** None.

**What stays.** The rule still reads a customer's other rows for each row of a parted batch, until one is unordered. At the bank it does so for each row that crossed the customer's erasure.
