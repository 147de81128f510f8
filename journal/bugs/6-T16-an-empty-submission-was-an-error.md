# T16. An empty submission was an error

**Found by** a tester (a model) of members' files.

**How it showed.** A header alone, Parquet with no rows and a lone tombstone each made `update` fail.

**Cause.** Only white space counted as empty.

**Fix.** Any file with no rows does, except in a repair. One whose first lines are blank is no longer said to have none.

**Test.** `meanings::a_submission_with_no_rows_is_empty_and_no_error`, in `data`, was seen to fail without the fix.

**Cost.** None.

**What a tester (a model) of the fix found.** `curl -d` strips line breaks, so rows passed for a long header, and were acknowledged and dropped. A header alone is now empty only if the model reads all of its features. `a_submission_with_no_rows_is_empty_and_no_error` has those bodies.
