# X58. Rows that came during `void-run` kept false replays

A tester, a model, found it in 7.0.0.

**Trigger.** Unchanged rows that were sent between the run's sealing and its switch kept a `replay`, and the broken peak.

**Cause.** The served version went on judging by the broken peaks, and each `Raised` fact carries its peak.

**Fix.** The new checkpoint names that version. Its replays on that member are read as `Suspected`, which `Memory::apply` raises only if the view is a leap from the peak that is left.

**Cost.** None.

**Test.** `intake::alert_repairs::rows_that_come_while_a_run_is_being_voided_keep_only_the_replays_that_they_deserve`, and the flaw `VoidedPeaksReturn`.
