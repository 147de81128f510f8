# TC10. A grader skipped the test of Range for feeds

**Found by** a tester, a model, in 7.0.0.

**Trigger.** 6,000 rows with 5% of salaries in cents were refused as CSV. As NDJSON, or as a Delta file with one old image, they were graded.

**Cause.** Those files are read as an update is, and that path counted no far-out numbers.

**Fix.** It counts them by the same limits, in the rows that count.

**Cost.** A grader parses a feed's numbers once more. Updates at a node are untouched.

**Test.** In `grade`'s `histories`: `a_feed_meets_the_test_of_range`.
