# U105. An erased row came back once the bank's table contained its customer's return

Found by an independent tester who followed a lead of [U91](U91-a-restore-brought-back-erased-rows.md).

**How it showed.** Telecom updated 20 customers, and its table did not contain that. Its embedders were down while the bank erased them, added them again, exported a table with the return, and began a `refresh`.
In that version and the later ones all 20 were scored on the erased update, and 7 were certified. The same happened if telecom's store was put back after the refresh.

**Cause.** A member hears of an erasure only with a version's roster changes, and a version whose table contains the return has none. The embedder heard of it under the active version, but gave the row to the next one before it had swept.

**Fix.** A version that is rolling out takes no row that an erasure under the active version has ended, if that customer has been added again and is on its roster. It waits until the sweep has dropped the row, and since [U119](U119-a-roll-out-waited-for-a-sweep-that-was-not-due.md) it calls for that sweep.
To pass over the row would not do, since a sweep under the new version would leave it where `reasons` finds it. The wait ends after 60 s, because no sweep comes while the active version cannot catch up, and a new version is then the only way out.

**Test.** `a_member_that_was_down_across_an_erasure_and_a_return_gives_the_next_version_no_erased_row`, in `intake/returns.rs`, was seen to fail without the fix.

**What that left.** The row still came back if a restore or a repair brought it after that version was served.

**Whole fix.** Every member keeps every erasure for good, and [the rule](../what-a-table-contains.md) judges each row by them under every version. The wait for a sweep is gone.
`u105_a_restore_brings_back_no_erased_row_once_the_banks_table_contains_the_return` failed before, and passes.
