# The disclosure meter, and why it is gone

**The problem.** A bank that crafts gradients can make a member's towers send any column. In our lab it reached an R² of .97 on a column that honestly read .06.

**What we built.** Each trainer tried its towers on a secret sample of 4,096 customers, and read each column's largest squared canonical correlation with the values. It halted the run when a reading passed a budget,
which by default was a rise over the first run. `d4b2cdf` is the last commit that has it, and the longer form of this entry, with all the measurements.

It did stop five of the lab's six hijacks, within .04 of the budget, for about 7% of a trainer's work. But:

- **The budgets had to be loose.** Between honest runs on 30,000 customers a reading rose by up to .65, so the default let a column go from .06 to .73. The hijacks that it halted had an R² of .55 to .78 by then. One honest run halted even so.
- **It judged one moment.** Thirty honest nights took Taiwan's leak from .60 to .93, and it saw nothing. Nor did it see a column that was hidden across two towers.
- **The bank chose what it sampled.** By repeating decoys in the list of labelled rows, a bank got a column of 299,470 customers at an R² of .98, in 30 s, while that column read 0.00.
- **The forecast** for a member that had not joined hardly ranked its columns: its correlations with the real readings were .04 to .54.

| option | verdict |
|---|---|
| Patch each trick | The cause remains. The bank chooses a function of whatever the towers read, as often as it likes, and sees the result. |
| Keep the meter as an alarm | A member would take its silence for safety. |
| Delete it, say what a cheating bank can do, and let a member grade its table before any node sees it | Chosen. About 1,400 lines went, tests and documents included. |

Our wrong guess was that a secret sample could not be steered. It was drawn from a list that the bank wrote.

## The report that is left

`tribunal disclosure` gives the adjusted R² of a linear guess at each column, from the values that the member has sealed. A grader's exposure is exact, because 15 grades make 15 groups. Seven values of 15 levels,
from a dozen trainings, put nearly every customer in a group of their own, so that method would read 1 for everything. Hence the regression, which is a lower bound.

The member could have recomputed the values from its kept versions. But the bank decides when those are retired, and does not forget them itself. So each seal leaves a sample of its values, one for each set of towers.
