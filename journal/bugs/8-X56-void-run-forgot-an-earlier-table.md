# X56. `void-run` forgot an earlier table for updated customers

A tester, a model, found it in 7.0.0.

**Trigger.** Voiding run 3 ended ten replays that rested on run 2's table.

**Cause.** A checkpoint leaves an updated customer's sealed view to a later fact, and `void-run` dropped every fact that was not an update.

**Fix.** `Reading::peaks_through` drops only the sealed views of versions that served a voided table. It keeps doubts too, so a gap in the facts lowers no peak.

**Cost.** None.

**Test.** `intake::alert_repairs::voiding_a_run_keeps_the_peak_that_an_earlier_table_set_for_an_updated_customer`, and the flaw `VoidDropsSeals`.
