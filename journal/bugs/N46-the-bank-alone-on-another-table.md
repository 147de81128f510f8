# N46. The report could measure the bank alone on another table

Read from the code by an independent tester of the fix of [N43](N43-a-run-mixed-two-of-the-banks-tables.md).

**How it showed.** The model of the bank alone opened the table once more, and took whatever was there. After a change of leader that could be the next night's, whose columns it paired with the run's labels. No gate or answer reads that figure.

**Cause.** This third reading was compared with nothing.

**Fix.** It is held to the digest that the run has pinned. If that differs, the report does without the bank alone, as after any other failure there.

**Since.** The model is now fitted to the shards that the run has pinned, so there is no third reading, and its test has gone with it. See [Ingest in stretches](../ingest-in-stretches.md).
