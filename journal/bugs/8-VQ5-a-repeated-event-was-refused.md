# VQ5. An event that came twice was refused for its row IDs

**Found** by a tester, a model. It is a gap in the fix for VR9. The two rows differed only in `METADATA$ROW_ID` or `_airbyte_raw_id`.

**Cause.** Rows are compared in all of the submission's columns.

**Fix.** Those two columns are left out. Rows that differ in any other column are still different, whether or not the model reads it.

**Cost.** None.

**Test.** `feed_order::an_event_may_come_twice_under_two_row_ids`.
