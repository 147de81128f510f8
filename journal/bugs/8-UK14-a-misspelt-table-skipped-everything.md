# UK14. A misspelt `feed.table` skipped every event in silence

**Found** as a lead by a tester, a model, before 8.0.0 was released.

**Cause.** A submission with only other tables' events was taken for an empty one.

**Fix.** It is still taken, but `update` and `grade apply` warn that all was skipped, and name the line. It cannot be refused: a stream that sends one event at a time gives the very same submissions when the name is right.

**Cost.** Such a stream gets that warning for each event of another table.

**Test.** `feed_events::a_submission_with_only_other_tables_events_says_so`.
