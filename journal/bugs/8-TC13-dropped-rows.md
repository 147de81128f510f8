# TC13. A deletion with no order, and a customer named `suma`, were dropped

**Found** by a tester, a model, in 7.0.0.

**Cause.** A row with no order sorted lowest, even on the last line. And CSV's reader skips a row whose ID means "total", unless the file has other bare words for IDs.

**Fix.** A row with no order is the older only if it is also the earlier line, and otherwise the submission is refused. A file whose only row says "total" is refused too.

**Cost.** An empty export that still has its row of totals is now refused.

**Still open.** Such a customer is skipped if every other ID in the file has a digit, as `user7` has. Nothing in the file tells that from `C00123` and `Total`.

**Test.** `feed_order::an_order_that_cannot_be_read_refuses_only_a_repeated_customer`, and the last two in `feed_events`.
