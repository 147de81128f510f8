# S9. A proxy's 404 passed for an absent object

Read from the code by an independent tester.

**How it showed.** One of a store's endpoints was a proxy with no server behind it, which answered `404 page not found`. A read then said that the object was absent, although the other endpoint had it, and a delete counted as done. Absent objects are taken for lost.

**Cause.** Every 404 counted, unless it said `NoSuchBucket`.

**Fix.** Only one that says `NoSuchKey` counts. Any other is a fault of that server, so the next is tried, and the call is repeated. The answer to a HEAD has no body, so a GET confirms it. The same goes for a table in S3.

**Test.** `odd_replies::a_404_that_is_not_from_s3_says_nothing_of_an_object`, in `cluster`, was seen to fail without the fix.

**Cost.** A proxy must pass on the bodies of S3's errors. An endpoint that is no S3 server at all fails only after the usual retries.
