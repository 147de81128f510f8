# N43. A run could mix two of the bank's tables

Found by an independent tester, in the gap that the fix of [N7](N7-two-readings-of-the-banks-table.md) had left.

**How it showed.** The bank had sent no update. A refresh began, its trainers were 3 s late, and tonight's table, which lacked 40 closed accounts, was renamed in. Those customers were then scored with a bank row of nulls,
and 7 went from a referral to a certified approval. If the rename kept the customers, a training paired the old table's labels with the new one's columns.

**Cause.** The coordinator and the bank's trainer each read the table. Only their customers were compared, and only if the table contained an update. The two readings of a history were not compared at all.

**Fix.** The coordinator pins a digest of the bytes of the table and the history with the run's inputs, and sends it to the bank's trainer alone. That halts the run if it has read other bytes.
N7's check stays, since it also compares the two readings of the log of erasures.

**Test.** `intake::nights::a_run_halts_on_two_readings_of_a_bank_that_has_sent_no_update` gives the two nodes different copies: with fewer customers, with one changed row, and with another history.

**Cost.** The coordinator reads all of the bank's table and history once, and the trainer reads the history once more. That was not timed at 40 million customers. Both nodes need copies with the same bytes, and any rename
between their readings now halts the run. The run's inputs and the order to ingest each have a new, optional field.

**Attacked.** An independent tester tried every documented kind of source. Each trained, halted on a swap, and recovered.
