# UK11. A deletion within a column of metadata passed as a live row

**Found** as a lead by a tester, a model, before 8.0.0 was released. Datastream writes `datastream_metadata.change_type` to BigQuery, and a row with `DELETE` there was served.

**Cause.** Nothing looked into a nested column that the model does not read. Flattened, the name was not among those that are doubted.

**Fix.** A column of metadata with a field that is named like a mark is refused, in NDJSON and in Parquet, even under `ignore`. It passes if the file also has a tool's mark in a column of its own, or under `change_marks`. The flattened name is doubted as `Op` is.

**Cost.** Such a feed is refused even while it has no deletion. An object that CSV holds as text is not looked into.

**Test.** `feed_events::a_mark_within_a_column_of_metadata_is_not_passed_over`.
