# U127. A table that was held back by its date halted the next night

Found by an independent tester who attacked the fix of [U114](U114-an-update-that-changed-nothing-proved-a-table.md), which caused it.

**How it showed.** Payroll stated no position. One night's export had 20 changed rows, which were also sent as an update three seconds later. The next night those rows changed again, in the export alone,
and the `refresh` halted because they differed from the update. So it did if every export was dated six seconds early. No answer was wrong.

**Cause.** The first table's position stopped short of the update, and the next table was compared with the log from that position on.

**What was tried.** The list of the tables that were read also said how far such a table was compared. The next table was compared only from there, if the first was signed and the next was dated after those updates. That ended the halts.
But another independent tester then copied in an export from before an acknowledged update, with a new date, and it undid that update for 20 of 20 customers where the run used to halt. A wrong answer is worse than a halt, so the fix was undone. U114's stays, since that bug lost data.

**Fix.** A compared table [contains only the batches that were compared](../what-a-table-contains.md), which mends U114 with no date. So no date holds a table back.
The second tester's export passes again, as it always did after a table that was dated later than its updates. It has the very bytes of one whose rows have honestly gone back, which is among the README's limits.

**Test.** `u127_a_later_table_may_move_on_from_updates_that_the_last_one_had_before_they_were_sent`, in `tables` of `updates`.

**Heirs.** `u127_a_table_that_is_dated_before_its_updates_does_not_halt_the_next_night` keeps the early date. A later table that differs from the update [now halts the run on purpose](6-E3-a-stale-export-discarded-updates.md), unless it states its position.
