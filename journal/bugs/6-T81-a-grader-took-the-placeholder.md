# T81. A grader took Debezium's placeholder for a value in CSV and Parquet

**Found by** a tester (a model) of the clients.

**How it showed.** 50 customers in arrears were graded with the placeholder as their `status`, and their mean risk fell from .25 to .15.

**Cause.** T50's check was only on the path that reads updates, which a grader takes for NDJSON alone.

**Fix.** `grade apply` makes the same check on every file.

**Test.** `nor_is_it_a_value_to_a_grader_that_reads_csv`, seen to fail without the fix.

**Cost.** One search through each column of text. A whole table with the placeholder is refused there too.
