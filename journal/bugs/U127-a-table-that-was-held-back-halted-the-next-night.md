# U127. A table that was held back by its date halted the next night

Found by an independent tester who attacked the fix of [U114](U114-an-update-that-changed-nothing-proved-a-table.md), which caused it.

**How it showed.** Payroll stated no position. One night's export had 20 changed rows, which were also sent as an update three seconds later. The next night those rows changed again, in the export alone,
and the `refresh` halted because they differed from the update. So it did if every export was dated six seconds early. No answer was wrong.

**Cause.** The first table's position stopped short of the update, and the next table was compared with the log from that position on.

**Fix.** The list of the tables that were read also says how far such a table was compared, and which run read it last. The next table is compared only from there, if the member's last signed run is that one,
and if its own date counts and takes it past all of those updates. Its version therefore never applies an update that it was not compared with.
Positions are found as before, so the first table still outranks no journal's entry beyond its own. A table that follows one which was never signed is still compared with everything since the signed one.

**Test.** `a_later_table_may_move_on_from_updates_that_the_signed_one_had_before_they_were_sent`, in `positions` of `updates`.

**Cost.** The list has one more field, which may be absent. A table that is held back rewrites the list in each run that reads it.
The run still halts, and names the line to add, if a rollback or a failed run that read a table came between the two nights.
