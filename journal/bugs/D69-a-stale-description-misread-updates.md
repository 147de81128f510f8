# D69. An embedder read updates by an old copy of the table's description

Found by an independent tester, behind the fix of [D54](D54-an-absent-description-passed-for-none.md).

**How it showed.** The embedders had their own copy of the TOML file. The table's ID moved to another column, and a version was trained. Of 500 unchanged rows that were then handed in, 332 gave another customer another risk. A new decimal mark did the like.

**Cause.** The store recorded only that there was a description, and an embedder took any file for it.

**Fix.** Trainers keep, in the member's store, each `id` and `csv` by which a run has read the table. An embedder answers 503 to rows if its file has an earlier pair, and the member has signed a version from a later one. A pair that no run has used is taken for a new one, so rows may still follow a change before the next run does.

**What failed.** The first fix compared the whole description, and counted every run. An independent tester got a stale copy past it by leaving out an `ignore`, and stopped a member's updates with one run that halted. The test now has both.

**Test.** `intake::unmounted::an_embedder_reads_no_update_by_a_description_that_a_later_run_has_replaced` was seen to fail without the fix.

**Cost.** An embedder with a TOML file reads the store once more for each update. A member that goes back to an earlier `id` or `csv` takes no rows until a run has read it.
Between a change of the table's own file and the next run, no node has seen the change, so the copies must still be changed with it.
