# N31. Updates for some customers ended the alerts of others

**How it showed.** Found by an independent tester of the promises, when the audit failed. After one update for 500 customers, a training certified 8 untouched customers that otherwise got a `replay`.

**Cause.** Since [N10](N10-alerts-forgot-updates.md), a sealed row leaps from a riskier update that its table lacks. Those rows counted as a crowd, which excuses everyone who looks safe anyway.

**Fix.** A row counts towards a crowd only if it has leapt from a peak that the seals set.

**What failed.** The first fix knew the seals' own peak only on the night that took the update in. From the next night on the rows made a crowd again, and the audit with seed 2028 still found 977 answers without their twin's `replay`.
The history now keeps that peak for as long as an update's is higher. Seed 2029 failed on the first night too, since a row also counted if its sealed fall was one that the other members bore out.
So crowds are now found among the leaps that the seals alone give. Overhauls had the same fault, which is [N35](N35-untouched-customers-still-lose-a-replay.md).

**Tests.** `updates_that_a_table_lacks_excuse_no_other_customers_leap` and the two that follow it, in `model`.

**Cost.** Once updates have raised a member's peaks, its stored history has one more bit for each customer, and two bytes for each such row.
