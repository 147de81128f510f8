# U18. A new version waits at an open loss if the bank adds anyone

Found by the review of 1.0.0.

This is no bug. The row that waits for a new customer may be among the lost, so the member cannot answer for them, even if its table is beyond the loss. Nulls would be certified.

A review read that `docs/recovery.md` denied the wait, and asked that `status` call for the repair. The document now states the wait, and `status` names the member and the command.
`a_row_that_is_put_back_after_the_table_was_read_does_not_outrank_it_for_a_new_customer` checks that on a version whose table is beyond the loss.
