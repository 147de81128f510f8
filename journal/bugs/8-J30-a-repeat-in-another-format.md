# J29 and J30. A returned customer's row was withheld if a repair had it in another format

Known from [7.0.0](7-J30-a-needless-repair-made-a-customer-unknown.md).

**Cause.** The two rows had to be equal byte for byte.

**Fix.** They are compared as a table is compared with an update: by their parsed values, in any format and order of columns. And with no gap, a row that differs and comes with no word now stops the repair, where it made the customer unknown.

**Tests.** `a_returned_customers_row_is_a_repeat_in_any_format`, and `a_repair_that_repeats_a_returned_customers_row_leaves_them_known`.

**What no fix can do.** A row that differs and has no position may be from before the erasure, or a change since the return. Either guess can serve a wrong row, so it is still withheld and named.

**E91b and J7.** Merged and split files are [X11](8-X11-a-merged-file-put-old-rows-back.md). A position at which the log has another row for the customer is now refused (`a_position_at_which_the_log_has_another_row_is_refused`). An edited row was never sent, so it looks just like a lost one. So does a row whose only copy an earlier loss took. And the record that could refute a wrong position or `newer` is the very one that is lost.
