# Dates as ages, and why they are left out

**The problem.** A date was learned as a point on the calendar, which doubled the served risks (X35). To be right it must be learned as the time before the loan's month, and served as the time before today's. But nothing says for certain which month today's table is of.

| option | verdict |
|---|---|
| The coordinator's clock | No promise may rest on one, and a table that is replayed or simulated would be years out. |
| The bank's latest loan | The bank would steer a member's cells, and a list of matured loans is a year behind. |
| The member's history alone | Too early if the history lags, and too late if it has periods that are yet to begin. |
| The later of the history's end and of today's dates of past events | Built, and removed before its release. See below. |
| A month that the member states | Certain, but a new setting that must be edited each month, and is silently wrong if that is forgotten. |
| **Leave the column out, and name it** | Chosen. The member knows its own today, and can export the time since the date. |

## The wrong guess

We thought that neither a history's end nor a date of a past event could be after today, and that one date in 500 was room enough for strays. A tester, a model, broke that in three ways:

| | input | declines that became approvals |
|---|---|---|
| TE1 | one mistyped year in a sparse column | 378 of 378 |
| TE4 | an export with payments up to the 1st | 125 of 322 |
| TE5 | periods that begin in three months | 181 of 393 |

One month moves every customer's ages at once, and the guards had to excuse that move, since months do turn. A better guess would still have had nothing to check it. The code is in commits 866af37b and 526ed617.

## What it costs

The model loses what the column could tell, until its owner exports an age. The column stays in the bins, with every cell null, so that it is not called new. The guards pass over it, or the first training after 7.0.0 would halt on its lost values.

A customer who has nothing but dates then has no record. If many are like that, the first training halts once, on lost customers. If all are, [every run halts](bugs/8-TL2-a-history-of-only-dates-halts-every-run.md).
