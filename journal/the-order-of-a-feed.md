# The order of a feed

**Problem.** X25, X26, X29 and TC13 were one fault: a customer's rows were ranked by whatever sorted, and where nothing did, by the line.

**Decision.** Columns of order are read only for a repeated customer. Two cells are compared only if they have one form, and otherwise the file is refused. So an unreadable order harms no file that does not need it.

| option | why not |
|---|---|
| Make every column of order a mark | A table that has learned `_fivetran_synced` would be read differently, and `updated_at` may be both the order and a feature. |
| Use all the columns that a file has | A warehouse's feed of a table that a loader fills has both tools' stamps, and a deleted row keeps the loader's old one. Only the outer tool counts. |
| Time first, then the log's position | MySQL's time is the statement's start, in whole seconds. Datastream is the exception, since Google's own merge sorts by time first. |
| Refuse whenever the position and the time disagree | A statement of MySQL's that waits for a lock has the earlier time, so sound feeds would halt. A position is refused only if the lines side with the time too (TE3). |
| Decode base64 and Python's `b'..'` | Each spelling is one more guess, and the refusal says what to export. |
| A row with no order is always the oldest | True of a first load, but false of a deletion that was appended by hand. It is believed only where the lines agree. |
| A change always beats a snapshot's row | The first plan, since a snapshot is stamped as it is read. But a shuffled export may hold a later snapshot, so where lines and stamps disagree on this, it is refused. |
| Put `feed` in the description's digest | It changes no cell of a table, and a member must be able to add it at once after a refusal. |

Left out: DMS's `stream-position`, whose form varies by database, and Airbyte's `_ab_cdc_event_serial_no`, which counts only within one change.

**Sources.** Names were checked against copies of the documents, code or issues of BigQuery, Datastream, Airbyte, DMS, Maxwell, GoldenGate, Debezium and Hevo. The others are from memory. No real tool was run.

**Cost.** Processor time to read a submission of 50 columns, in a test build on a very busy machine, three runs each way in turn:

| submission | before | after |
|---|---|---|
| one row of CSV | 0.76, 0.79, 1.43 ms | 0.94, 1.10, 1.45 ms |
| one line of NDJSON | 0.63, 0.67, 1.34 ms | 0.65, 0.82, 1.21 ms |
| 40,000 flat lines | 570, 560, 910 ms | 485, 675, 885 ms |
| 40,000 of Debezium's envelopes, two for each customer | 1,125, 1,015, 1,800 ms | 1,330, 1,870, 2,000 ms |
