# Four tests of broken data

**The problem.** The [first check](broken-data.md) rested on fixed shares, and on rows that hardly change. It published a table with 45% of its salaries in cents, and one cut at 70%. It halted every month of a table whose usage is new each month, and a halt offered only a remedy that a scheduled night cannot use. Graders had rules of their own.

**The design.** Range, Loss, Identity and Shift are functions of two profiles (`data/src/checks/`), with [these rules](../docs/broken-data.md). The earlier stored profiles and graders open unchanged, since every new field has a default.

| question | options | chosen, and why |
|---|---|---|
| Where does Range count? | From the outermost bins; in a second pass; while binning | While binning. A bin cannot tell a month more of tenure from cents, and a second pass reads the file again. A vectorised scan of each batch, or of each Parquet dictionary, finds whether any number is far out. |
| Is a volatile column free of Range? | Wholly; not at all; up to a wider limit | Up to 32 times its greatest trained number. A sum for the month reaches 31 times, and cents are 100. |
| Are lost rows net or gross? | | Net, so that churn and a new vintage of history pass. IDs that change their form are left to the bank's count of records. |
| Which withdrawals excuse a loss? | Those in the log; also rows marked as deleted; also the bank's erasures | The log's. An inverted flag is a broken export, and the bank must not decide whether a member's table passes. The sample shows what share of those who have gone were withdrawn, so no position is needed. |
| What is a column's usual resemblance? | Last night's; a moving average; the least so far | The least, on nights when it changed. A monthly table is the same for 29 nights, and either of the others would halt each thirtieth. |
| Does Identity run in a grader? | | No. Its baseline is years old, and the trainer has last night's grades. |

## Measured

`bench/broken_data.py`, on real clusters of both releases, with the same tables. The years are `--years 30 --seed 3000`, and have 400 to 20,000 customers and 2 to 40 columns, with growth, churn, inflation and a season. Taiwan is `--taiwan`, five members of five months each. No table had a TOML file.

| halted, 6.0.0 → now | steady | mixed | restless | Taiwan |
|---|---|---|---|---|
| honest months | 0 → 0 of 120 | 3 → 0 of 120 | 83 → 0 of 120 | 0 → 0 of 25 |
| broken tables | 51 → 110 of 120 | 55 → 100 of 120 | 109 → 105 of 120 | 34 → 60 of 75 |
| 15% as -999 | 0 → 6 of 6 | 0 → 7 of 7 | 3 → 4 of 4 | 0 → 1 of 3 |
| 15% of rows dropped | 0 → 8 of 8 | 0 → 7 of 8 | 4 → 5 of 5 | 0 → 2 of 2 |
| 20% in thousands | 0 → 8 of 8 | 0 → 5 of 5 | 4 → 4 of 4 | 0 → 5 of 5 |
| 20% of a column empty | 0 → 4 of 4 | 0 → 8 of 8 | 6 → 7 of 7 | 0 → 4 of 4 |
| 20% shuffled | 0 → 0 of 4 | 0 → 0 of 3 | 3 → 0 of 6 | 0 → 0 of 4 |
| 25% of a column zero | 0 → 7 of 7 | 0 → 2 of 2 | 7 → 8 of 8 | 0 → 2 of 4 |
| 30% by the year | 0 → 7 of 7 | 2 → 8 of 8 | 5 → 6 of 7 | 0 → 2 of 3 |
| 30% with the wrong sign | 0 → 4 of 5 | 0 → 5 of 7 | 5 → 4 of 5 | 0 → 2 of 3 |
| 45% in cents | 7 → 7 of 7 | 7 → 7 of 7 | 7 → 7 of 7 | 3 → 3 of 3 |
| 5% in cents | 0 → 7 of 7 | 0 → 5 of 7 | 3 → 3 of 3 | 0 → 2 of 4 |
| 70% shuffled | 6 → 6 of 6 | 9 → 6 of 9 | 8 → 5 of 8 | 3 → 5 of 5 |
| a column all zero | 9 → 9 of 9 | 6 → 6 of 6 | 6 → 6 of 6 | 4 → 4 of 4 |
| all by the year | 7 → 7 of 7 | 5 → 5 of 5 | 5 → 5 of 5 | 4 → 4 of 4 |
| all in cents | 4 → 4 of 4 | 6 → 6 of 6 | 7 → 7 of 7 | 5 → 5 of 5 |
| all shuffled | 6 → 6 of 6 | 4 → 4 of 4 | 9 → 9 of 9 | 4 → 4 of 4 |
| capped at its median | 6 → 6 of 6 | 4 → 4 of 4 | 6 → 6 of 6 | 4 → 4 of 4 |
| cut at 50% | 5 → 5 of 5 | 7 → 7 of 7 | 5 → 5 of 5 | 3 → 3 of 3 |
| cut at 80% | 0 → 4 of 4 | 0 → 4 of 4 | 5 → 7 of 7 | 0 → 4 of 4 |
| one column out of order | 0 → 0 of 5 | 1 → 0 of 9 | 5 → 1 of 5 | 2 → 2 of 5 |
| shifted by a row | 1 → 5 of 5 | 4 → 4 of 4 | 6 → 6 of 6 | 2 → 2 of 2 |

The rules were tuned on seeds 0 to 17 and on Taiwan with seed 0, so Taiwan's honest months are not fresh. Four kinds were added after the last change to a rule: -999, the cap, dropped rows and the column out of order. A year that halts when it is honest halts when it is broken too, so 6.0.0's catches among restless tables say little.

**What got worse.** Some shuffles of 70% that 6.0.0 halted now pass, in mixed and restless tables. We did not trace each. The likely cause is that a column which keeps 30% of its resemblance looks like an honest restless one until something is remembered of it.

**What neither finds.** A shuffle of 20% where every amount moves each month, so that no former row can be found again. One column out of order among steady ones, which looks like a column that is renewed at the month's end.

**Not measured.** The time of an ingest, since the machine was too busy for any timing.

## What failed

The first version had no false halt in 216 tuning months, and caught 165 of 216 broken tables (59 of 75 in Taiwan). It showed these faults:

- It caught 4 of 16 columns with a quarter of zeros, since it looked only in columns that were otherwise still. Values that pile up in one cell now count in any column of amounts.
- It caught 7 of 14 files that were shifted by a row. New customers have neighbouring IDs and the same tenure, so that column kept half of its resemblance and vouched for the rest. It must now keep three quarters.
- When the only steady column changed its unit, the others were called shuffled. A column that has shifted now silences that finding.
- Whatever lay in the old bins' outermost cell seemed to stay put in new bins, so a whole change of unit looked like a partial one, and halted a training. Those who stay must now come from many of the former cells.

## Mending what got worse

For 8.0.0 we traced each shuffle that 6.0.0 had halted and 7.0.0 passed. The guess above was wrong for all but one, in a year's first month.

| cause | options | chosen |
|---|---|---|
| One weak column vouched for the table. It usually resembled itself at .13, and by chance did so again, while the steady ones fell from .97 to .3. | Let only columns vouch whose usual resemblance is beyond chance; ask that they be two standard errors above half of it; ask that they be beyond chance above half of it | The last. The first two together still let a rare flag vouch in one table of 41 columns. |
| In a small table a fall from .38 to .14 was not two standard errors below the half. | Pool the columns; ask whether the fall itself is beyond chance | Under half, and 3.5 errors below the remembered value. Pooling was not built, since correlated columns would overstate its evidence. |
| Any sound column vouched for one that was out of order. | Judge every column; only steady ones; steady ones and the steadiest | The last: under a quarter of a remembered .8 or more, or of the table's highest, and six errors below it. A restless column may have an odd day, and one that has never been seen to change may be new each month. |

These ran the bench's own tables through the trainer's functions in one process. With 7.0.0's rules, that gave the table above to the last count for the generated years. Taiwan's breaks are other draws. The rules were chosen on seeds 3000 to 3029, and then run once on 5000 to 5089 and on Taiwan with seed 7.

| halted, 7.0.0 → now | seeds 3000 to 3029, and Taiwan | fresh seeds, and Taiwan |
|---|---|---|
| honest months | 0 → 0 of 385 | 1 → 1 of 1,105 |
| broken tables | 376 → 398 of 435 | 982 → 1,044 of 1,155 |
| 70% shuffled | 20 → 25 of 26 | 49 → 61 of 63 |
| one column out of order | 2 → 19 of 23 | 3 → 51 of 62 |
| 20% shuffled | 0 → 0 of 17 | 4 → 4 of 60 |

No table that halted before passes now. The one honest halt is a December in which Shift finds a third of a column moved. The five misses of the two mended kinds on the first seeds all come in a year's first month, when nothing is remembered.

A dated history now takes each column's median resemblance for its usual one. On 24 generated histories of each length, with 400 or 1,500 customers and one month broken:

| halted (warned), before → now | 12 months | 30 months |
|---|---|---|
| honest | 0 (0) → 0 (0) | 0 (0) → 0 (0) |
| 70% shuffled | 17 (2) → 20 (4) | 16 (2) → 20 (4) |
| one column out of order | 1 (0) → 3 (20) | 1 (0) → 23 (1) |
| 5% in cents | 9 → 9 | 10 → 10 |
| 20% shuffled | 0 → 0 | 0 → 0 |

**The price.** A column that is corrected on some nights, and is wholly new at the month's end, halts one run. Once that is accepted its usual resemblance is low, and it is not judged alone again.

## A month that is broken in part

| question | options | chosen, and why |
|---|---|---|
| How does a small shuffle show? | A fall in resemblance; a fall that the next month undoes; a count of the customers who leap and come back | The count, in `odd_month.rs`. Any shock gives a fall, and a payment holiday gives one that is undone. A shuffle's leaps also go both ways, where a holiday's go one way. Only the count was built. |
| What is a month's range, if the bins were fitted to the broken one too? | The greatest amount of the month beside it; that without its top half percent | The second, times four. The very greatest varies by chance. |

Both are excused as other changes are: if they come yearly or often, or may be a season. We ran `grade apply`, which makes the trainer's tests, on the bench's generator with 30 months, 400 or 1,500 customers, 2 to 12 columns and seeds 7000 to 7059. No rule was changed afterwards.

| refused, of 20 each | steady | mixed | restless | of these, first by a new sign |
|---|---|---|---|---|
| honest | 0 | 0 | 0 | |
| 20% shuffled | 20 | 15 | 0 | 35 |
| 5% in cents | 17 | 14 | 18 | 29 |
| one column out of order | 18 | 19 | 18 | 0 |
