# X42. Three months in cents passed as the column's nature

**Found** by a tester, a model, in 7.0.0. They drew no warning, and nor did two that were 13 months apart.

**Cause.** The monthly tests go by ranks, which cannot tell cents from a bonus, and so excused whatever came often or yearly.

**Fix.** `checks/unit.rs` turns cells back into rough amounts. It halts if the 2nd, 5th and 9th deciles have all changed 55 times or more, or if one customer in fifty has changed by just about 100 or 1,000 times and few by somewhat more or less. Nothing excuses that, `volatile` included, and a month that once passed unasked has not been accepted.

**Test.** `broken_months::a_month_in_cents_halts_wherever_it_lies_and_however_often_it_comes` and the two after it.

**Cost.** A column whose every amount honestly changes so much halts once for each such month. Some rows in cents can still hide in a column that is new each month.

**Measured** with `bench/broken_data.py --snapshots --years 30`, on histories of 13 months. No rule was changed after it ran.

| halted | before | now |
|---|---|---|
| honest | 0 of 30 | 0 of 30 |
| all in cents | 0 of 1 | 1 of 1 |
| 45% or 5% in cents, or a fifth in thousands | 0 of 13 | 7 of 13 |
| a fifth of a column empty, which is just at X44's line | 2 of 2 | 0 of 2 |
| shuffled, or shifted by a row | 10 of 22 | 10 of 22 |
| any other break | 0 of 52 | 0 of 52 |
