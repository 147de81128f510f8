# T18. A history in another unit was published

**Found by** a tester (a model) of suspected losses.

**How it showed.** Payroll's history was exported again with its numbers times 100, and today's table was not. `train` warned and published, and today's rows were scored with the other unit's bins.

**Cause.** A shift in the file that new bins are fitted to only drew a warning. That is sound only if the same file is scored. Today's table seemed unchanged, since its old and new cells fell into the same few bins.

**Fix.** A run halts when a column of the history and of today's table part. They are apart if nine tenths of today's values lie where under a tenth of the history's do, which needs no common customers and so covers a first history. They are also apart if the history has shifted, and is then still far from today's table. A column that was nearly apart in the served version passes, so a difference is accepted once, and slow drift halts no night.

**Test.** `training/units.rs`.

**Cost.** A column that a year moves wholly, such as a date of last login, halts the first run with a history until it is accepted. A first history whose unit is within a small factor of today's only warns.
