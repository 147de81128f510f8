# X92. Four versions later, a day's notices lose their reasons

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** Complete notices became "The record at payroll, or the lack of one", and the member was no longer asked.

**Cause.** A version's lookalikes are in its run's sealed folder, which goes with the version.

**Fix.** **Still open.** None has been tried, for lack of time. The lists must last for `explain_days`, and erasures must reach them.

**Test.** `open_bugs_in_notices::a_days_notices_keep_their_reasons_once_its_version_is_retired` is expected to fail.
