# D10. `grade fit` understated exposure, and `--max-exposure` did not bound it

Found by the review of 1.0.0.

**How it showed.** `days_late` was 0 to 7 for most customers, and 90 for a tenth. Under `--max-exposure 0.4`, `fit` printed .38, and each grade's mean recovered .98 of the column's variance
(`grader_exposes_more_than_its_limit.py`).

**Cause.** The exposure was measured on the column's normal scores, and the documents promise it of the column.

**Fix.** `fit` now also reads the mean raw value in each bin, over the rows on which it measures, and takes those as a second variable. It prints and limits the larger share.
The normal scores stay, since they are the stricter measure for heavy tails. The means are raw values, so they are held only in memory.

**What remains.** Differences within one bin are not counted. A grader cannot see them, and could give them away only through another column.

**Test.** `the_exposure_of_a_skewed_column_is_that_of_its_values`, in `grade`.

**Attacked.** An independent review only read the new measure, and found nothing new.

**Attacked again.** A later review fitted 20 graders to ten kinds of column, with heavy tails, rare outliers, many nulls, and values from 10^-60 to 10^300, both under a limit and beside a column that marks the extremes.
Each grade's mean never recovered more than the printed exposure.

**Cost.** `fit` reads the table once more. Under a limit, bands get wider for skewed columns, at some cost in AUC. Exposures that were measured before this change were not measured again.
