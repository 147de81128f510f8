# A stale export with a fresh date discarded acknowledged updates (E3)

**Found by** a tester (a model) of updates.

**How it showed.** Payroll's table stated no position. One night's export had ten updated rows, and the next came from a stale replica. The refresh was published with no warning, and all ten customers became certified approvals on their old rows.

**Cause.** A table was compared only with the updates that the last table lacked. For the rest, its date was trusted.

**Fix.** A table that states nothing is compared with every customer's latest update, and no date is read. For that the log keeps those rows until every kept table *states* that it contains them. Once it has let any go, or has lost any, a changed table must state its position.

We weighed two other ways. Demanding the line after a member's first update would have halted every member that follows the manual and leaves it out. Keeping a hash of each latest row would have needed a second store of customers' data, with its own erasure, and the hashes depend on the bins.

**Test.** `no_date_decides_which_updates_a_table_contains`, on real processes, and `a_table_that_lacks_an_update_which_the_last_one_had_must_state_its_position_whatever_its_date`. Tests that let a table move on from an update without a statement now require the halt, and then state the position.

**Cost.** A table whose row has changed since that customer's last update, with no update for the change, now halts the run until it states its position. While a member states none, its log and its embedders' index keep one row for each customer who was ever updated, and each run reads those rows.

**After an upgrade.** A tester (a model) of the fixes to updates found that a member which had never stated a position halts every night after the upgrade. Release 5.0.0 let go of updates that tables had only been compared with. Those rows are gone, so nothing can prove that a table has them, and the halt stays. The changelog has the step, and the manual now names this case too. The tests of `FollowsDroppedRows` pin the halt.
