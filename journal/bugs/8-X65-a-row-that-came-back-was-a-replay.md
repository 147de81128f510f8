# X65. A record that was deleted and inserted again was a replay

A tester, a model, found it in 7.0.0.

**Trigger.** Of 1,000 unchanged rows that were loaded anew, 275 got a `replay`.

**Cause.** The empty row's view raised the peak.

**Fix.** An empty row raises no peak for a customer whom the member has held, in an update or a table. A first record is still compared with a sealed lack of one.

**Cost.** A replay that follows a withdrawal is measured from the record alone, so one that only the empty row made a leap passes.

**Test.** `alerts::edges::a_record_that_is_withdrawn_and_put_back_unchanged_is_no_replay`, and the flaw `EmptyRowsCount`.
