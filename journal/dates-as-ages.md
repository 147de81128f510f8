# Dates as ages

**The problem.** A date was learned as a point on the calendar, which doubled the served risks (X35). It must be learned as the time before the loan's month, and served as the time before some month.

## Which month?

| option | verdict |
|---|---|
| The coordinator's clock | No promise may rest on one, and a table that is replayed or simulated would be years out. |
| The bank's latest loan | The bank would steer a member's cells, and a list of matured loans is a year behind. |
| The member's history alone | Too early if the history lags behind today's table. |
| **The later of the history's end and of today's dates of past events** | Chosen. Neither can be after today, so the later is the better. One date in 500 may be a stray. |

A column is of past events if hardly any of its dates in the history come after their row's month. A member that has only dates of birth or of expiry, and lets its history lag, has ages that are out by that lag.

## Where it is kept

Our first plan was to move the bins in each run. But their digest is what names a training, so twelve monthly refreshes would have pushed every kept training out. The signed bins therefore stay as they were fitted. The table's listing has the month, and so the ledger and the manifest pin it. A listing goes once its table has become a patch, so a note beside the bins has the month too, for embedders and `reasons`. If that is lost they fail, and do not guess.

Dates are moved, and not the bins' edges, so that codes such as 0, 1900-01-01 and 9999-12-31 stay where they are.

## What the guards see

A period serves many months, and has another age in each. The join works out each loan's own. The bins and the profile must not depend on the loans, so they see a row from about the last month that it serves. From the first, every date that begins a period would be under a month old.

When the month turns, a date of birth grows older and the date of a last payment does not. Either is honest, so an earlier cell is compared with whichever of the two is nearer.
