# K23. A table that left a customer out dropped their update

**Found by** a review (by a model) of the project's own limits, and repeated by a tester (a model) of suspected losses.

**How it showed.** The bank added a customer, and payroll sent a risky row. Payroll's next export stated its position, but covered only last night's customers. The refresh gave no warning, payroll had no record, and the risk fell from .061 to .036.

**Cause.** Nothing at or below a stated position was compared, so the table's lack of a row outranked the update. The same held if the bank's table had put the customer on the roster that night.

**Fix.** A run lists the customers whose latest update its table is the first to contain, and who have no row there (`tables/left_out.rs`). The member is missing for them, the run warns, `export new-customers` lists them, and the log keeps their rows. The list passes from table to table until one has the customer, or the member sends a row or a withdrawal. An update of nulls needs no row. Stored versions have no list, and answer as before.

Serving the update instead would bring back a row that the member may have deleted. Halting would stop the night whenever an account closes on the day of its last update.

**Test.** `the_first_table_that_is_said_to_contain_an_added_customers_update_must_have_them`. `an_added_customer_gets_the_row_of_the_table_that_contains_their_update` pinned "no record", and now requires the member to be missing.

**Cost.** After a day with updates, a member's run reads its table's IDs once more. That is not measured at full size. A member that updates a customer and deletes them before its next export must also send a withdrawal, or it stays missing for them.

**A regression.** A tester (a model) of the fixes found that a row which the table itself marks as deleted counted as left out. Such a table does tell, so the member now has no record. `deleted_rows_are_left_out_of_a_table` checks the look-up.

## False alerts

The same tester found that a left-out customer's sealed row of nulls was examined as if it were served. So 95 of 300 got a `replay` against an honest member, and others got one when their row came back, since the nulls had set a peak.

The history now marks a row whose table lacks the record that its latest update has, unless it had an alert already. Such a seal sets no peak. It is still examined, since a liar could serve it, but its alerts count only while it is served. Taking the member's own list instead would let it have any row go unexamined.
The test is `customers_whom_a_table_leaves_out_get_no_replay_unless_a_row_that_is_served_has_leapt`, seen to fail without the fix. It costs a bit a row in those shards of the history that have such a customer. The run's warning still counts them among the records that the member denies.
