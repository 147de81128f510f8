# UK2. A grader took another table's events if the feed was a folder

**Found** by a tester, a model, before 8.0.0 was released. 200 records were withdrawn by events of the table `bonuses`, though the TOML file named `employees`.

**Cause.** X24's check of the table's name ran only on what may be a submission, which is one file of up to 256 MB. A grader takes changed rows from any folder.

**Fix.** It runs on anything that has a mark, or whose description names a table.

**Cost.** A large graded table that is made of named shards, and has a mark, must list them in `feed.table`.

**Test.** `histories::another_tables_events_are_refused_in_a_folder_too`.
