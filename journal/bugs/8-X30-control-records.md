# X30. DMS's control records were taken for rows

**Found** by a tester, a model, in 7.0.0. The refusal named a missing column.

**Cause.** A line with no wrapper was a flat row.

**Fix.** The control records of DMS, Maxwell and Debezium are skipped, and so are the tools' own tables. One that truncates or drops the table is refused as what it is. An error also gives a row's place among the events, if some were skipped.

**Cost.** DMS may begin a full load by dropping the table, which is refused: a full load is an export.

**Test.** `feed_events::control_records_are_skipped_unless_they_empty_the_table`.
