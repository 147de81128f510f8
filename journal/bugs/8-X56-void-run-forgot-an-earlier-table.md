# X56. `void-run` forgot an earlier table for updated customers

A tester, a model, found it in 7.0.0.

**Trigger.** Voiding run 3 ended ten replays that rested on run 2's table.

**Cause.** A checkpoint leaves an updated customer's sealed view to a later fact, and `void-run` dropped every fact that was not an update.

**Fix.** `void-run` also reads the seals of the run whose checkpoint it starts from. The first fix kept those facts instead, and the schedules showed that a loss of entries then brought the bug back. If any update since that checkpoint is lost, nothing is voided and the run warns.

**Cost.** One more bundle is read.

**Test.** `intake::alert_repairs::voiding_a_run_keeps_the_peak_that_an_earlier_table_set_for_an_updated_customer`, and the flaw `VoidDropsSeals`.
