# N15. A retry was refused although it had been applied

Found by the review of 1.0.0.

A submission was sent again under its ID, after a `train` that had added a column. It got a 4xx for the missing column, which says that nothing was applied.

The intake parsed the rows against the served version before it looked for the ID.

When rows are refused, the intake now asks the log for that ID and body first, and acknowledges them if they are there.

The test is `a_retry_is_acknowledged_although_its_rows_would_now_be_refused` in `intake/journals.rs`.

**Attacked.** An independent review only read this, and found nothing.

**Cost.** A refusal of rows takes a look at the store, and is a 503 while the store is down.
