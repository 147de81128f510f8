# S16. An error that was not XML could quote the session's token

Found by an independent tester, behind the fix of [S10](S10-a-tables-error-quoted-a-token.md).

**How it showed.** A proxy before S3 echoed the request's headers in its error, and `doctor --table` printed the token.

**Cause.** A body was cut off only if it was S3's own XML.

**Fix.** Whatever follows a status is cut off, but for S3's code. An attack then got the token out through a reply of 200 that was no listing, so that is cut off too.

**Test.** `odd_replies::a_failed_listing_of_a_table_shows_no_value_of_a_partition_and_no_token`, in `cluster`, has a new case, which was seen to fail without the fix.

**Cost.** A proxy's own words are no longer shown, nor the reasons of the endpoints that were tried after it.
