# U83. A standby embedder answered for a returned customer from a row that had been swept

An independent tester read this from the code, and a test then showed it on real processes.

**How it showed.** Payroll updated a customer, the bank erased them, and a sweep dropped the row. The embedder that had swept was killed, and the bank added the customer again. The standby gave them the erased row.
Another tester got a certified approval that way, which `reasons` could not explain, and also an update that a table had long replaced.

**Cause.** Only the embedder that sweeps reads the log again afterwards. The standby still had the row in its memory.

**Fix.** Before an embedder answers for added customers from its log, it checks their rows against the packs that are new to it. If one has gone, it reads the log afresh.

**Test.** `a_standby_does_not_answer_for_an_added_customer_from_a_row_that_its_peer_has_swept`, in `intake/memory.rs`, was seen to fail without the fix.

**Cost.** Such an answer lists the packs, and reads the index of each new one that should have a row.
