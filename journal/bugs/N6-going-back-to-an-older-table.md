# N6. Going back to an older table lost compacted updates in silence

Found by the review of 1.0.0.

**How it showed.** In `older_table_loses_compacted_updates.py`, an update goes into payroll's table and four refreshes follow. Payroll puts the earlier table back, with its true position. The refresh succeeded, and scored the replaced row.

**Cause.** The sweep kept no record of how far it had dropped rows as contained, so a run could not tell that the entries after its table's position were gone.

**Fix.** Before it drops anything, the sweep writes `updates/dropped/POSITION`, and readers take the highest. An ingest halts on a table below that. A trainer also checks after it has recorded
that it signs a version, and the sweep lists the signed versions again after it has written its mark. Each writes before it looks, so either the version is not signed or the rows stay.

**Tests.** The end of `intake::nights::no_date_decides_which_updates_a_table_contains`, and `a_table_from_before_the_rows_that_were_dropped_is_refused` in `updates`. No test forces the race between a sweep and a signature.

**Attacked.** An independent review broke it on real processes. The earlier table halted the run, as it should. But the next night's export, made from that table with one other row changed, passed for one that had moved on, and the update was lost
in silence. The same held for any older table that was read and never signed. A table that is too old is now remembered too, and a new one is compared from the lower of the last signed and the last read position. After one that is too old, the next
must state its position. The tests are `an_export_that_follows_an_older_table_is_compared_from_there_even_if_that_was_never_signed` and the end of `a_table_from_before_the_rows_that_were_dropped_is_refused` in `updates`.

The race with a signature was only read, and loses nothing. It can leave the mark above a kept version's start, and that version's table, or a rollback to it, is then refused.

**Cost.** A few empty objects in the member's store. A table below the position of every kept version halts the run, even if the sweep happened to drop nothing. Rows that were dropped before this change have no mark until the next sweep.
