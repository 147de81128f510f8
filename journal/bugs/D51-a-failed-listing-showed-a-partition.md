# D51. A failed listing in S3 could show the bank a partition's value

Read from the code by an independent tester.

**How it showed.** The second page of a table's listing was refused. The error quoted the URL, whose continuation token is an object's name in SeaweedFS: `ward%3Doncology%2F0.csv`. A trainer sends that error to the bank. The error for a name that cannot be parsed quotes it too.

**Cause.** Only the errors of reads were kept back.

**Fix.** Those two kinds of error are replaced by fixed words. A failure of the first page quotes no name, and still gives the server's reason, which is what a wrong key or endpoint needs.

**Test.** `odd_replies::a_failed_listing_of_a_table_shows_no_value_of_a_partition_and_no_token`, in `cluster`, was seen to fail without the fix.

**Cost.** Those two errors say less.
