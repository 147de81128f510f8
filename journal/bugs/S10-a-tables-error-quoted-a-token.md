# S10. An error in reading a table from S3 could quote the session's token

Found by an independent tester of the clients and connectors.

**How it showed.** Amazon's `ExpiredToken` reply quotes the token. A trainer wrote that to its log, and for the bank's own table `status` printed it.

**Cause.** Only a store's errors were cut down to their code.

**Fix.** A table's errors now are too.

**Test.** `odd_replies::a_failed_listing_of_a_table_shows_no_value_of_a_partition_and_no_token`, in `cluster`, was seen to fail without the fix.
`tables::described_tables_train_the_same_model_as_plain_ones_and_outlast_an_outage` required the token in the trainer's own log, as proof that the server's reply was kept there. It now requires the reply's status there, and no token.

**Cost.** Such an error has the server's code, and no longer its message.
