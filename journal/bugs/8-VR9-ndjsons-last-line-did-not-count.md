# VR9. NDJSON's last line no longer counted beside Snowflake's marks

**Found** by a tester, a model, in the fix for UZ4, which caused it. That broke a promise. An event that came twice in one commit was refused too, and so was a stream's tie beside a loader's stamp.

**Cause.** Any sign of a warehouse turned the lines off, and the rows' values were never compared.

**Fix.** With no order NDJSON's last line counts, and a stream's tie goes by the line. Rows that are alike need no order.

**Cost.** A file with such a tie is read once more.

**Test.** `feed_stacks::events_that_warehouses_have_appended_in_order_give_the_truth_even_if_some_come_twice` and `feed_order::an_appended_deletion_is_obeyed_or_refused_however_many_warehouses_it_has_passed`.
