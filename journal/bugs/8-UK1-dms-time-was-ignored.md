# UK1. DMS's ordinary envelope had its time ignored

**Found** by a tester, a model, before 8.0.0 was released. Of 200 customers with two shuffled events, 103 were served on the older row, and 41 predictions went from decline to approve.

**Cause.** Between rows of different transactions, `Order::compare` skipped the next column, which should be the number within the transaction. If the file had none, that was its time. Maxwell's `xid` did the same to `position`.

**Fix.** Only a number is skipped. It costs nothing.

**Test.** Two more envelopes in `feed_order::every_envelopes_order_is_obeyed_for_rows_and_deletions`.
