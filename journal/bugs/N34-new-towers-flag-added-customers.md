# N34. New towers gave honest added customers a `replay`

**How it showed.** Found by an independent tester of the fix of [N32](N32-an-added-customer-leapt-through-the-file.md), which caused it. The bank added 60,000 customers whom its table lacked, and none of their rows changed.
After a training 1.6% had a `replay`, and after a rollback 3.2%. With 6,000 it was 0.7% and 0.6%.

**Cause.** Every added customer's peak is taken over, and it is a view under the old towers. The same row under others can look like a fall.

**Fix.** At a switch to other towers, an added customer's peak follows their view down, by at most the larger of the two versions' thresholds. That is how far honest views are known to move.
A row that already has a `replay` keeps its whole peak. In a trial with 60,000 added customers, the false alerts after a training and a rollback went from 997 and 1,659 to none.

**What was rejected.** To carry the peak only under the same towers would let a liar through at each training. So would excusing a row that the member says is unchanged, since the bank cannot check that.

**Tests.** A script found 21 false alerts without the fix, and none with it. It is now `intake::memory::new_towers_give_no_added_customer_a_replay`. `other_towers_excuse_an_added_customers_small_fall_but_no_leap_and_end_no_alert`, in `model`, holds the allowance to its bounds.

**Cost.** At each change of towers, a liar can lower an added customer's view by one more threshold unnoticed, until the bank's table has them. Payroll gave 200 declined added customers the row of a donor at the 10th percentile, in its file for a training.
178 were alerted, where 193 had been, and none was a certified approval in either case. The allowance is a bound and no proof, so towers that move a view by more than twice the threshold still raise a `replay`.

**Attacked.** An independent tester added 8,000 honest customers, and saw no false alert through a refit, a training, a rollback and an expulsion. The earlier build gave up to 354.
