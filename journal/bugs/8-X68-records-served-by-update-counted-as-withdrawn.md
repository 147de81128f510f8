# X68. Records that were served by update counted as withdrawn

A tester, a model, found it in 7.0.0.

**Trigger.** Once the bank's table had 40 added customers, `status` accused the members who served them by update.

**Cause.** A customer who moved on to the roster lost their latest view, and a row that was only sent again did not repeat it. So the update did not count as a record.

**Fix.** An added customer's unchanged row says in its fact that it is the latest.

**Cost.** None.

**Test.** `alerts::edges::records_that_are_served_by_update_are_not_withdrawn_once_their_customers_are_on_the_roster`.
