# X41. Today's table passed for a history once it had dates

**Found** by a tester, a model, in 7.0.0. The model learned from the defaults themselves, and the report's AUC was far above the real one.

**Cause.** The test for a copy compares rows by key, and a dated row's key is never its customer's.

**Fix.** If none of the followed customers' rows ever changes, the history is read again until a row differs from today's sample. If none does, a run under `require_history` halts. An acceptance lasts for as long as the history stays still.

**Test.** `broken_months::a_history_whose_rows_never_differ_from_todays_halts_until_it_is_accepted_once`.

**Cost.** One more reading of a history that never changes. A member whose columns truly never change is halted once. A copy that is some days older than today's table passes.
