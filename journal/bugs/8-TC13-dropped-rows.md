# TC13. A deletion with no order, and a customer named `suma`, were dropped

**Found** by a tester, a model, in 7.0.0.

**Cause.** A row with no order sorted lowest, even on the last line. And CSV's reader skips a row whose ID means "total", unless the file has other bare words for IDs.

**Fix.** A row with no order is the older only if it is also the earlier line, and otherwise the submission is refused. A file whose only row says "total" is refused too. So is that word among IDs such as `user7` or `Ann1984`, if it has the same capitals as they. Parquet then takes it for a customer.

**Cost.** An empty export that still has its row of totals is now refused, and so is `TOTAL` below `ACC1001`, which has the very form of `SUM` below `BOB2`. Among numbers and padded or long codes the word still means totals, as the manual promises.

**Test.** `feed_order::an_order_that_cannot_be_read_refuses_only_a_repeated_customer`, and the two with `means_total` in `feed_events`.
