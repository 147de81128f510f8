# TR2. `void-run` kept a broken table's peaks for added customers

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** The bank adds ten customers by update, whom payroll's table already holds. Payroll's next table shows them as risky by mistake. Roll back, mend the table, and void that run. All ten kept a `replay`.

**Cause.** A table's row for an added customer travels as an update, and its fact did not say where it came from.

**Fix.** `Seen::is_from_table` says so, and `Reading::rows_through` leaves out such rows of the voided run's versions. Facts that 7.0.0 wrote still count as updates. See [the shared rule](../alerts-and-old-rows.md).

**Tests.** `alerts::old_rows::voiding_a_run_leaves_no_peak_from_its_row_for_an_added_customer`, and `intake::alert_repairs::voiding_a_run_forgets_its_tables_row_for_an_added_customer`.
