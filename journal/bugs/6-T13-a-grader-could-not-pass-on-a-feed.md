# T13. A grader could not pass on a change feed

**Found by** a tester (a model) of members' files.

**How it showed.** A bare deletion, a customer twice and a file of NDJSON all failed in the documented pipe, which then exited with 0.

**Cause.** `grade apply` had none of the rules for updates, and `update` takes no input for an empty submission.

**Fix.** NDJSON and bare deletions go through `whole_rows`. The pipe gets Parquet's first four bytes at once, so `update` refuses it however the grader fails, even by a signal. A column such as `Op` is warned of there too.

**Test.** `tables::a_pipe_through_a_grader_passes_on_a_feed_and_fails_if_the_grader_does`.

**Cost.** A failed `grade apply --out -` writes four bytes.
