# VQ4. A live customer was withdrawn beside a soft-deleted old row

**Found** by a tester, a model. The fix for VR7 caused it. In Snowflake's stream of a Fivetran table, as NDJSON, the old row's soft deletion came on a later line than the new row.

**Cause.** Snowflake has no stamps, so NDJSON's last line counted, although net changes are in no order.

**Fix.** Unless Snowflake has only inserted the rows, its lines settle no tie between a live row and a deletion, and none in a file that has another tool's stamps.

**Cost.** Such a file is refused in every format, until `feed.order` names a column. Before the fix for VR7 the new row was served, but only because the soft deletion was taken for an old image.

**Test.** `feed_order::a_soft_deleted_old_row_does_not_withdraw_a_customer_who_has_a_new_one`.
