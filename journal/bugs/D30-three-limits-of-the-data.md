# D30. Three things that were listed as faults of reading or fitting, and have no fix

Found by the review of 1.0.0.

All three were only read from the code and the journal, and nothing was changed.

**A Parquet page with no checksum.** If a bit of a plainly encoded number turns, the result is a valid file that a writer could have made from other data. No reader can tell the two apart. Checksums are verified where the writer has put them,
and the checks for broken data catch damage that is large. Refusing every file that has none would refuse what most writers make by default. It is among the README's limits.

**Dates such as `31.01.2026`.** `01.02.2026` has two meanings, so the reader does not guess. It reads the column as categories and warns, and the documents ask for `2026-01-31`. Every value is read alike in training, in a refresh and in an update,
so the model learns less from that column and no answer is wrong.

**A calibration slope of .78 on a small wide table.** The range of .8 to 1.25 was a target for [that work](../monotone-heads.md), and is no promise. The cause is that wide towers overfit a few thousand rows, which is a matter of the model's quality.
