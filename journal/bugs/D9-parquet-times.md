# D9. Spark's timestamps wrapped round, and durations lost their unit

Found by the review of 1.0.0.

**How it showed.** In INT96, Spark's default, the usual "no end" date 9999-12-31 read as 1816-03-29, and 1,821 of 6,000 grades differed from those of the same table in INT64. Durations in nanoseconds and in microseconds differed for 4,772
(`parquet_times_are_misread.py`).

**Cause.** INT96 was decoded as nanoseconds. And the writer's Arrow schema was skipped, though only it holds a duration's unit.

**Fix.** INT96 is now read as microseconds (`data/src/source/parquet.rs`). A duration is recognised from the Arrow schema, and scaled to seconds.
Bins note whether they were fitted to durations. Those that were not, which includes all older ones, could be in any unit, so they refuse a duration.

**What remains.** Bins or a grader that were fitted to wrapped dates before this change now meet the right ones, and carry no mark that would show it. Train or fit those again.
A bare number that is handed in for a column of durations was taken for seconds, until [D40](D40-bare-ticks-were-read-as-seconds.md).

**Tests.** `misreadings::sparks_timestamps_do_not_wrap_round` and `a_duration_keeps_its_unit`, in `data`.

**Attacked.** An independent review compared a table's timestamps with the same times in a CSV update, and 9 of 60 were held to differ, since ticks were multiplied by an inexact reciprocal.
They are now divided, by the same steps as text is read (`misreadings::a_table_has_an_update_whose_times_are_written_as_text`, seen to fail before).
Old bins that were fitted to wrapped dates were not mended. They do not say whether their column was INT96, so refusing them would refuse every older column of times.

**Cost.** A model or a grader that was fitted to durations before this change must be fitted again. A preprocessing has a new field, which is written only for such a column.
