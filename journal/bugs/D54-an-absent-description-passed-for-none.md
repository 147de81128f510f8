# D54. An embedder that lacked the table's description read updates without it

Found by an independent tester of the clients and connectors.

**How it showed.** The telecom's table had its ID in `party_key`, and an unrelated `customer_id`, as in [U25](U25-an-update-was-read-by-another-id.md). An embedder's folder of data was not mounted. It acknowledged 500 rows, and 381 customers who were in no update got another risk.

**Cause.** An embedder need not have the table, so it took an absent TOML file for a table that has none.

**Fix.** Each time a trainer reads the table, it marks in the member's store whether the description sets `id`, `label`, `ignore` or `csv`. While that mark is there, an embedder with no TOML file answers 503 to rows, so that the client tries another. Erasures need no description, and are still taken.

**Test.** `intake::unmounted::an_embedder_that_lacks_the_tables_description_reads_no_update_without_it` was seen to fail without the fix.

**Cost.** An embedder with no TOML file reads the store once more for each update. A member that gives up its description must have a version made from the plain table before its next update, since [D57](D57-a-halted-run-deleted-the-mark.md). The mark is first made by the training that follows an upgrade.
