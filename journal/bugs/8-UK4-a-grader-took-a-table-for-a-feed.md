# UK4. A grader took a nightly table for a change feed

**Found** by a tester, a model, before 8.0.0 was released. X25's fix caused it. In a Fivetran table, 200 customers had a live row and an old one that was deleted later. The version was published with no record of them, where 7.0.0 had halted.

**Cause.** `grade apply` takes both tables and changed rows. A loader's stamps now order the rows of any small file, and by those the deletion was the later.

**Fix.** Only in that case do the two readings differ, so only then is the size asked. A file with half the fitted table's records, and at least 500, is refused, and the message says what to do for either reading.

**Cost.** So large a set of changes needs `--accept-data-change`. A whole table of under 500 rows is still read as changes.

**Test.** `histories::a_whole_tables_old_deleted_row_never_withdraws_the_live_one`.
