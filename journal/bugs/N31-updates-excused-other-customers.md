# N31. Updates for some customers ended the alerts of others

**How it showed.** Found by an independent tester of the promises, when the audit failed. After one update for 500 customers, a training certified 8 untouched customers that otherwise got a `replay`.

**Cause.** Since [N10](N10-alerts-forgot-updates.md), a sealed row leaps from a riskier update that its table lacks. Those rows counted as a crowd, which excuses everyone who looks safe anyway.

**Fix.** A row counts towards a crowd only if it has leapt from a peak that the seals set.

**Test.** `updates_that_a_table_lacks_excuse_no_other_customers_leap` in `model`.

**Cost.** There is none.
