# X24. A deletion from another table withdrew the customer's record

**Found** by a tester, a model, in 7.0.0. Maxwell's stream had deletions from `advances` among the changes to `employees`, and 79 of 200 predictions went from decline to approve.

**Cause.** Nothing read an event's table, and only a deletion's ID was kept, so its columns were never compared.

**Fix.** `source/named_tables.rs`. A submission that names several tables is refused until `feed.table` names one, and NDJSON's other events are then skipped. A deletion is refused if it both has a column that the table lacks and lacks one that the model reads. Either half alone is ordinary: a key-only deletion lacks columns, and a whole row has some that the export leaves out.

**Cost.** A deletion with only the ID and a note, such as `reason`, is now refused. CSV and Parquet with another table's rows are refused, not filtered.

**What still passes.** A lone event from a table with the same columns, or with only the ID, while the TOML file names no table. A misspelt `feed.table` skips every event, and `update` says only that 0 customers were updated.

**Test.** `feed_events::an_event_counts_only_for_the_table_that_it_names`, and the two after it.
