# J16. An export's own time stamp halted every night

**Trigger.** A warehouse added `_loaded_at`, or `batch = run-7`. Each later night halted, and the message offered only to mend the file or accept it once.

**Cause.** Any column that had moved halted a refresh with one message, even one that the model could not read.

**Fix.** A column that does not reach the model, such as a batch's name, halts nothing by moving. A column of dates that has moved has its own message, which names `ignore` and `volatile`. See [the four tests](../four-tests-of-broken-data.md).

**Cost.** A stamp that differs between rows still halts the first night, because the model has learned from it and would now score everyone as its last row.

**Test.** `an_exports_time_stamp_draws_a_halt_that_names_ignore_and_its_batch_draws_none`.
