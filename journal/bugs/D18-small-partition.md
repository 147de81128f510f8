# D18. One small partition made a sound table unreadable

Found by the review of 1.0.0.

**How it showed.** With `branch=101`, `branch=102` and three rows under `branch=HQ`, `doctor` passed the table, and `grade fit` always failed with "train afresh" (`small_partition_makes_a_sound_table_unreadable.py`).

**Cause.** Fitting skipped a Parquet file that had no sampled row, so the column was fitted as numbers.

**Fix.** Such a file's partition values are shown to the fit, with no sampled positions (`data/src/source/mod.rs`). They can change the column's kind, and nothing else.

**Test.** `misreadings::a_partition_with_no_sampled_row_still_makes_its_column_one_of_categories`, in `data`.

**Attacked.** An independent review reran the test, and tried no variant.

**Cost.** None.
