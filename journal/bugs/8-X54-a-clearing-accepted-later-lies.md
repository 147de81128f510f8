# X54. `clear-alerts` accepted lies that were told after it

A tester, a model, found it in 7.0.0.

**Trigger.** Payroll leapt again while the clearing's run was under way, and the run cleared that too.

**Cause.** The order named no revision, so the run cleared whatever stood when it came to sealing.

**Fix.** The order names the latest run and the served revision. The run rebuilds the history of that moment, and `Memory::clear` ends only alerts that stood in it and have not been raised anew. It accepts the view of that time.

**Cost.** A clearing's run reads the checkpoint twice.

**Test.** `intake::alert_repairs::a_clearing_ends_no_leap_that_comes_while_its_run_is_under_way`, and the flaw `ClearsWhatItFinds`.
