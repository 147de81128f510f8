# N6. Going back to an older table lost compacted updates in silence

**How it showed.** In `older_table_loses_compacted_updates.py`, an update goes into payroll's table and four refreshes follow. Payroll puts the earlier table back, with its true position. The refresh succeeded, and scored the replaced row.

**Cause.** The sweep kept no record of how far it had dropped rows as contained, so a run could not tell that the entries after its table's position were gone.

**Fix.** Before it drops anything, the sweep writes `updates/dropped/POSITION`, and readers take the highest. An ingest halts on a table below that. A trainer also checks after it has recorded
that it signs a version, and the sweep lists the signed versions again after it has written its mark. Each writes before it looks, so either the version is not signed or the rows stay.

**Tests.** The end of `intake::nights::no_date_decides_which_updates_a_table_contains`, and `a_table_from_before_the_rows_that_were_dropped_is_refused` in `updates`. No test forces the race between a sweep and a signature.

**Cost.** A few empty objects in the member's store. A table below the position of every kept version halts the run, even if the sweep happened to drop nothing. Rows that were dropped before this change have no mark until the next sweep.
