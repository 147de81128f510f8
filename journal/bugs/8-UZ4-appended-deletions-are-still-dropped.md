# UZ4. Deletions that a warehouse had appended were still dropped

**Found** by a tester, a model, in the fixes for UR2 and UR4. 7.0.0 has it too. 100 of 100 deleted customers were served, with no warning, if:

- the inner events had only `__deleted`, in a feed of Snowflake's or Delta's;
- a nested deletion stood beside a `_CHANGE_TYPE` that had no timestamp;
- Snowflake wrapped Delta, which wrapped Debezium.

**Cause.** Among net changes a live row beat *any* deletion, unless the code had recognised an inner tool. Each earlier fix recognised one more.

**Fix.** `source/order.rs` states the rule once. Only a deletion by the net tool's own mark loses a tie, so an inner tool that nobody recognises now gets a refusal. The tools that count are chosen for each customer: every warehouse that has only appended the rows, and then one more. No mark that may mean "appended" vouches for a nested one.

That also closed three holes that nobody had reported: Delta over Snowflake, a warehouse's feed as NDJSON, whose lines broke ties, and an old event that is appended in a later commit, which is now refused.

That fix had holes of its own: see [every reading of a feed](../every-reading-of-a-feed.md).

**Cost.** A deletion that ties under a warehouse's stamp, without that warehouse's mark, needs `feed.order`. So do two different insertions that tie in one commit of a warehouse's NDJSON. A nested mark must be copied to `_metadata_change_type`, and not to `_change_type`.

**Test.** `feed_order::an_appended_deletion_is_obeyed_or_refused_however_many_warehouses_it_has_passed` and `feed_events::a_mark_within_a_column_of_metadata_is_not_passed_over`.
