# The disclosure meter

**The problem.** A bank that crafts gradients can make a member's towers send any column, and nothing noticed. In our lab it reached an R² of .97 on a column that honestly read .06.
The meter has since been deleted. The statistic is the prototype's. This entry is about when to read it, and what to compare it with.

## When to read

The prototype found that a reading is needed every step or two. But one reading embeds 4,096 rows, which is more than a whole step does on any table of under 4 million customers.

| option | verdict |
|---|---|
| Read at every step | On 300,000 customers that is 1,001 readings of a few milliseconds each, which would about double a trainer's work. Not built. |
| Read the last 4,096 rows that were really sent | It needs no extra embedding, but it lags by up to 16 steps, and reads values only after the bank has them. Not built. |
| Embed a few rows at every step, and read when they have drifted far enough to have used up the smallest margin | 147 readings in that run. |
| The same, but a move that all rows share counts for a quarter, and the margin is capped at .4 and not .3 | 95 readings, and 184 with `rich`. Chosen. |

Those counts were taken with 7 levels in training. The rule takes a reading to rise by at most 1 for each level of drift. That is a rule of thumb and no proof: for a lone column under additive noise, the slope could reach 1.6.
In the 19 hijacks of the lab that were halted in training, the reading was at most .04 past the budget. The model's digest was the same under both rules.

These are the seconds of user CPU for one `train` on 300,000 customers and 200 features, in release builds, in two runs each. The machine was very busy, so the wall times say little.

| build | all trainers and the coordinator | a metered trainer, on average | the bank's trainer, which has no meter | wall time of training |
|---|---|---|---|---|
| before `scores` and the meter | 17.2, 18.8 | 2.3, 2.5 | 2.5, 2.6 | 12.9, 11.3 |
| `scores` | 17.2, 18.4 | 2.7, 2.9 | 2.7, 2.8 | 12.6, 10.7 |
| `rich` | 25.0, 24.9 | 3.6, 3.7 | 3.1, 3.3 | 16.2, 12.2 |

So the meter adds about 7% to a trainer's work with `scores`, which the cheaper heads pay for. With `rich` it adds about 20%, and that mode is slower than it was, partly for other reasons.

## What to compare with

Our first default allowed a rise of .3 over the first run. It would have halted honest runs. `bench/honest_readings.py` gives the largest rise of any column, and in brackets the largest share of what was hidden that a rise gave away, beyond its first .05.

| data | a ninth of the customers replaced | twice the epochs | a third of the customers, or three times as many | new noisy labels and secrets |
|---|---|---|---|---|
| `synth`, 6,000 × 40 | .19 (.22) | .26 (.25) | .52 (.47) | .36 (.37) |
| `synth`, 30,000 × 25 | .17 (.22) | .19 (.20) | .52 (.68) | .65 (.73) |
| the same, `rich` | .17 (.24) | .12 (.18) | .18 (.37) | .27 (.61) |
| `synth`, 30,000 × 5, one column each | .58 (.80) | .04 | .04 | .08 (.35) |
| Taiwan | .28 (.51) | .28 (.32) | .31 (.80) | .37 (.68) |
| `synth`, 100,000 × 50 | .15 (.13) | .10 (.08) | .34 (.45) | .30 (.35) |
| `synth`, 300,000 × 200 | .15 (.15) | .13 (.12) | .29 (.32) | .25 (.27) |

With few labels, which column a tower leans on is partly luck. We considered a tight limit that widens when the run's labels or roster change, but the bank decides those, and would change them on purpose.
So the allowance depends only on the run that set the baseline. It is .05, plus a share of what was hidden, and at most .7 in all. The share is .35 + 25/√n, at most .85, where n is what that run's labels were worth in true ones.
The constants were set above this table, so the table does not test them, and nothing larger than 300,000 customers was measured.

One honest run outside the table did halt: 50,000 customers, 5% of them with −9 in every numeric column (`bench/alerts.py --only codes`). The towers singled that group out in the second run, and readings went from .62 to .98, against budgets of .95.
Since then, a column whose baseline is .5 or more has no default limit if that limit would be over .9. That mends this case and not its cause: a group that the first run happened to ignore can still halt a later one.

A wider fixed rise failed too: with `rich`, where honest readings are high, it gave every column a budget of 1. And without the cap of .7, a hijack went from .04 to .83 unhalted.

Reading at the sealed levels during training would catch a hijack sooner, and would show what a bank could piece together over the epochs. But that reading moves faster for the same drift, so it would need several times as many readings.
The sealed levels are read once, before anything is sent at them. That reading can lie well past the budget, as .87 against .74 did in one test, but those values stay with the member.

## The forecast

A member that has not joined has no labels. Our first forecast trained its towers on one invented risk, with silent partners. It was far too low: a mean of .09 against a real .22, on 300,000 customers.
Towers that all learn the same thing reveal one mixture of the columns, and real towers differ by panel. Now each invented partner explains a part of the risk, and the forecast errs the other way:
its highest trial averages .41 on that table, against a real .20. It hardly ranks a member's columns (correlations of .04 to .54 with the real readings), and without labels we see no way to.

## Hijacks with `rich`

`tribunal-lab hijack --rich --customers 40000`, when the share was capped at .8:

| honest reading | way | with no budget: reading, R² | budget | halted at | reading at the halt, or the highest | R² |
|---|---|---|---|---|---|---|
| 0.27 | at once | 1.00, 0.98 | 0.90 | step 38 of 704 | 0.91 | 0.73 |
| 0.27 | from half-way through | 1.00, 0.98 | 0.90 | step 374 of 704 | 0.92 | 0.70 |
| 0.27 | gently, on top of honest gradients | 1.00, 0.98 | 0.90 | step 36 of 704 | 0.91 | 0.74 |
| 0.27 | through one tower | 1.00, 0.89 | 0.90 | step 44 of 704 | 0.92 | 0.62 |
| 0.27 | as its absolute value | 1.00, 0.99 | 0.90 | step 50 of 704 | 0.90 | 0.82 |
| 0.27 | masked, across two towers | 0.27, 0.44 | 0.90 | never | 0.27 | 0.44 |
| 0.45 | at once | 1.00, 0.98 | 0.94 | step 84 of 704 | 0.94 | 0.94 |
| 0.45 | from half-way through | 1.00, 0.98 | 0.94 | step 407 of 704 | 0.94 | 0.89 |
| 0.45 | gently, on top of honest gradients | 1.00, 0.99 | 0.94 | step 66 of 704 | 0.94 | 0.93 |
| 0.45 | through one tower | 0.99, 0.94 | 0.94 | the freeze | 0.99 | 0.94 |
| 0.45 | as its absolute value | 0.96, 0.98 | 0.94 | step 197 of 704 | 0.94 | 0.92 |
| 0.45 | masked, across two towers | 0.59, 0.61 | 0.94 | never | 0.59 | 0.61 |
