# N46. The report could measure the bank alone on another table

Read from the code by an independent tester of the fix of [N43](N43-a-run-mixed-two-of-the-banks-tables.md).

**How it showed.** The model of the bank alone opened the table once more, and took whatever was there. After a change of leader that could be the next night's, whose columns it paired with the run's labels. No gate or answer reads that figure.

**Cause.** This third reading was compared with nothing.

**Fix.** It is held to the digest that the run has pinned. If that differs, the report does without the bank alone, as after any other failure there.

**Test.** `bank_alone::the_bank_alone_is_never_measured_on_another_table_than_the_runs`, in `coordinator`, was seen to fail without the fix.

**Cost.** The coordinator hashes the table and the history once more, in the background.
