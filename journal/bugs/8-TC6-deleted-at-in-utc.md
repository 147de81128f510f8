# TC6. Rows whose `deleted_at` ended in `UTC` were served

**Found** by a tester, a model, in 7.0.0.

**Cause.** The cell was put in lower case before it was parsed, and a cell that could not be parsed made the column a feature.

**Fix.** Marks are parsed as they are written, with any `csv.dates` pattern, and with any zeros after a point. By TC3's rule, no value excuses a column such as `deleted_at`, and a flag is a flag however it spells its two values. Its cost is TC3's.

**Test.** `undeclared_marks::a_deletion_is_doubted_however_it_is_spelt`.
