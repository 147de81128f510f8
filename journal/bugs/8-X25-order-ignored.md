# X25. Airbyte's order was ignored, and older rows were served

**Found** by a tester, a model, in 7.0.0, with a shuffled export of two changes for each customer.

**Cause.** Only three tools' columns of order were known, and no envelope's. Otherwise the last line won.

**Fix.** `source/order.rs` lists each tool's columns, and `feed.order` names others. See [the decision](../the-order-of-a-feed.md).

**Cost.** CSV or Parquet with a repeated customer is read once more.

**Test.** `feed_order::every_tools_order_is_obeyed_in_every_format_and_order_of_lines`, and its twin for envelopes.
