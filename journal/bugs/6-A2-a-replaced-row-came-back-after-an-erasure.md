# A2. A withdrawn or replaced row came back after an erasure and a return

**Found by** a tester (a model) of recorded requests.

**How it showed.** The telecom withdrew 200 records. The bank erased those customers and added them again, and the telecom's table was still the old one. After a refresh at least 149 were scored on the withdrawn row.

**Cause.** The rule treated an ended row like none, and so let the table speak. The log dropped ended rows at once, so nothing showed that the table was older.

**Fix.** An ended row outranks a table that lacks it, and gives no record. Its cells go as before, but its head stays until every kept table states that it contains it. A run does not compare ended rows, so under a table that states nothing the member is missing. A row that was sent after an erasure and has waited in vain leaves its head too, if a table lacks it.

The erasure's own bound would have needed no heads. But it is the same for all customers, so it would have silenced a member's table for those whom it had never updated.

**Test.** `an_erasure_and_a_return_bring_back_no_row_that_a_member_had_withdrawn_or_replaced`, and `an_ended_row_leaves_its_head_until_every_kept_table_contains_it`. The schedules had excused any table's row after an erasure, and no longer do.

**Cost.** One head for each erased customer, while the member's table lacks their update. A member whose table states no position is missing for a returned customer whom it had once updated, until it sends a row or states one.

**A regression.** A tester (a model) of the fixes to updates found such customers degraded or refused night after night, with no warning and on no list. `export new-customers` walked only a version's additions, and these were sealed. A table's row for them cannot be proved new enough, since the erasure took the update's cells and last night's table proves nothing (E3). So it stays withheld, and the run now counts these customers in a warning. It also looks up their IDs in the table, and stores them beside it for the list, since neither the roster nor the log has them. If the table has no row, the member has no record and is no longer missing: that is right whichever is older. The test is `a_table_that_states_nothing_has_its_doubtful_returns_counted_and_listed`. A run reads the table's IDs once more while it states no position and an erased customer had an update. One customer still cannot be named: one whose row crossed the erasure and has since been thinned, and whom the table lacks.
