# `disclosure` counted only the last seal of each set of towers (F12)

**Found by** a tester (a model) of a lender's work.

**How it showed.** After 20 refreshes in which one column stayed and the others moved, `disclosure` gave that column 0.36, and a linear guess from what the bank held recovered 0.64.

**Cause.** Each refresh overwrote the sample of what those towers had sealed.

**Fix.** Beside the last values, the member keeps each sampled customer's first values and the sum of all that have been displaced. The guess reads the first, the last and the mean. Keeping every night would be exact, but the store and the regression would grow without end. The figure stays a lower bound.

**Test.** `a_column_that_stays_while_the_others_move_shows_more_with_each_refresh`.

**Cost.** One more object for each set of towers, of up to a few MB, in `sealed/past-views`. Seals that were overwritten before 6.0.0 cannot be counted.
