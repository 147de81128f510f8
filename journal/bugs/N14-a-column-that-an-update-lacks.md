# N14. A column that a pending update lacked counted as null in silence

Found by the review of 1.0.0.

**How it showed.** It was read from the code, and the test below then showed it. A member hands in a row, adds a column to a table that does not contain that update, and trains. The new version scored the customer with a null in that column, and said nothing.

**Cause.** An update is checked only against the version that is served when it arrives. A later version's binner reads any column that it cannot find, or cannot parse, as null.

**Fix.** A run that fits new preprocessing reads each customer's latest update beyond the table's position, and halts if it would have to leave a column out. The member exports a table that contains
those updates, hands the rows in again, or accepts the nulls with `--accept-data-change`.

That left an update that arrives between the ingest and the switch, and one that a rollback replays under older columns, which are [N24](N24-a-rollback-reads-a-lacking-column-as-null.md).

**Test.** `intake::nights::a_training_halts_on_a_new_column_that_a_pending_update_lacks`.

**Attacked.** An independent review found on real processes that `--accept-data-change` did not last. While the update stayed outside the table, every later `train` halted again, a scheduled one too. A column that the served version
already reads as null in an update no longer counts. The test now ends with that.

**Cost.** Each `train` reads the cells of the pending updates once, and halts where it used to go on.
