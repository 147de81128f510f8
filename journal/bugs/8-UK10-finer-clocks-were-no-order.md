# UK10. Debezium's clocks in microseconds and nanoseconds gave no order

**Found** as a lead by a tester, a model, before 8.0.0 was released. With only `__source_ts_us`, or within one millisecond, the last line of NDJSON counted although it was the older.

**Cause.** Only `ts_ms` was among the columns of order.

**Fix.** `ts_us` and `ts_ns` follow it, flat and in envelopes.

**Test.** New rows in `feed_order::every_tools_order_is_obeyed_in_every_format_and_order_of_lines` and `every_envelopes_order_is_obeyed_for_rows_and_deletions`.
