# U83. A standby embedder answered for a returned customer from a row that had been swept

An independent tester read this from the code, and a test then showed it on real processes.

**How it showed.** Payroll updated a customer, the bank erased them, and a sweep dropped the row. The embedder that had swept was killed, and the bank added the customer again. The standby gave them the erased row.
Another tester got a certified approval that way, which `reasons` could not explain, and also an update that a table had long replaced.

**Cause.** Only the embedder that sweeps reads the log again afterwards. The standby still had the row in its memory.

**Fix.** At first, an embedder read the log afresh if an added customer's row had gone. That missed a replay of the log, and the fix of [U88](U88-a-cache-outlived-a-sweep.md) has replaced it.

**Test.** `a_standby_does_not_answer_for_an_added_customer_from_a_row_that_its_peer_has_swept`, in `intake/memory.rs`, was seen to fail without the fix.

**Cost.** See U88.
