# X27. BigQuery's old image was taken for a deletion

**Found** by a tester, a model, in 7.0.0. Where the old image was the later line, the record was withdrawn.

**Cause.** `_CHANGE_IS_FOR_UPDATE` was unknown.

**Fix.** It is a mark like Snowflake's `METADATA$ISUPDATE`, and `_CHANGE_TIMESTAMP` gives the order. It costs nothing.

**Test.** `feed_order::bigquerys_deletion_for_an_update_is_an_old_image`.
