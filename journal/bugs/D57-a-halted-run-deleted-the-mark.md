# D57. A run that halted let updates be read without the table's description

Found by an independent tester, behind the fix of [D54](D54-an-absent-description-passed-for-none.md).

**How it showed.** The table's TOML file went missing, and a refresh halted for that. The embedders then acknowledged 500 rows, and 381 customers who were in no update got another risk.

**Cause.** A trainer deleted the mark as soon as it had read a plain table, before any check of it.

**Fix.** The mark is never deleted. It names the last run that read the table by a description, and holds until a later run's version is served.

**Test.** `intake::unmounted::a_run_that_halts_without_the_tables_description_lets_no_update_be_read_without_it` was seen to fail without the fix.

**Cost.** A member that gives up its description takes no rows until a version from the plain table is served, nor after a rollback to one from before that.
