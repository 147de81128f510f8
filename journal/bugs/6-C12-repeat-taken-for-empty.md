# A repeated update was taken for an empty one (C12)

**Found by** a tester (a model) of the clients.

**How it showed.** An update was durable and not yet served. Run again with the same `--id`, at an embedder that could not read the table's TOML file, the command exited 0 with "there were no rows", while the replaced row was still certified.

**Cause.** The embedder acknowledges a known ID even if it cannot read the body, and then counted 0 rows. The command took 0 rows as proof that there was nothing to wait for.

**Fix.** The command skips the wait only if its own input is blank. The embedder falls back on the rows that the log has at that position.

**Test.** `a_repeat_that_an_embedder_cannot_read_is_not_taken_for_an_empty_submission`.

**Cost.** A file with a header and no rows waits for the gateways like any other. The count from the log leaves out rows that have since been replaced.
