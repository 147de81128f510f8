# Codes among numbers

**The problem.** Bureaus write 9999 for "no score". Numbers are binned by rank, and a tower sees one score for each bin, so such customers looked like the best ones ([J17](bugs/7-J17-codes-counted-as-the-best-score.md)).

**What was measured.** A grader's AUC on 20,000 customers, with one column of scores and one of noise. 1% had one of three codes, and nearly half of those defaulted. Three seeds:

| | AUC |
|---|---|
| Release 6.0.0 | .823, .821, .814 |
| Each code has its own input, and the score of a null | .856, .854, .851 |
| Release 6.0.0, with the codes emptied by hand | .857, .855, .851 |

Neither `synth` nor Taiwan has such a value, and both give the very same model as before, by its digest. Fitting and binning 300,000 rows take the same time, within 3%.

**Options that were not built.**

- *Only a bin of its own.* The code's score would lie just beyond the best one. The tower would have to learn a cliff there from few rows, and with too few the code still counts as the best.
- *Take it for a null.* That merges "no file" with "thin file", and loses a true value that only looks like a code, such as the highest of a few tiers of credit. With its own input, a wrong guess costs one input and loses no distinction.
- *A warning.* A night runs unattended.

A code's byte stays in the numbers' order, just beyond the others'. So the index that finds bins, the checks for broken data and the comparison of two trainings' bins need not know of codes. Only `Layout` does.

**What counts as a code.** At most eight values on each side, with at least eight rows between them and three for each on average, beyond a gap of half the other values' range. Ties tell a code from a long tail. A number near a power of ten needs only a tenth, since 999 is that close to 850. The first draft also took infinities for codes, which a test of random floats caught: an infinite ratio really is the greatest.

**`missing`** is applied as cells are read, so that a `refresh` obeys it. The bins keep the list too, for updates that were logged before it was written.
