# VR7. Snowflake's stream of a Fivetran table was refused for a soft deletion

**Found** by a tester, a model. 7.0.0 has it too. The new row was taken for an old image.

**Cause.** `METADATA$ISUPDATE` turned any tool's deletion into an old image.

**Fix.** It qualifies only its own tool's deletion, and so does BigQuery's mark.

**Cost.** None.

**Test.** `feed_order::an_update_that_writes_another_tools_deletion_is_no_old_image`.
