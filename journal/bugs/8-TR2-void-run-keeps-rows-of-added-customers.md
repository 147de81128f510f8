# TR2. `void-run` keeps a broken table's peaks for added customers (open)

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** The bank adds ten customers by update, whom payroll's table already holds. Payroll's next table shows them as risky by mistake. Roll back, mend the table, and void that run. All ten keep a `replay`, with no warning.

**Cause, from reading.** `Watch::weigh` records a table's row for an added customer as `Seen { is_update: true }`, whether or not it came from the log. `Reading::updates_through` then keeps it as an update.

**What to do.** Give `Seen` a flag for a row that came from a table; its byte has room, and older facts would read as updates. Drop such facts only if their batch's version belongs to a voided run, since other tables' peaks must stay. Until then, `clear-alerts` ends these alerts.

**Test.** `alerts::open_bugs::voiding_a_run_leaves_no_peak_from_its_row_for_an_added_customer` is expected to panic. It takes the coordinator's steps by hand, so a fix there must be made in it too.
