# U105. An erased row came back once the bank's table contained its customer's return

Found by an independent tester who followed a lead of [U91](U91-a-restore-brought-back-erased-rows.md). **It is only partly fixed.**

**How it showed.** Telecom updated 20 customers, and its table did not contain that. Its embedders were down while the bank erased them, added them again, exported a table with the return, and began a `refresh`.
In that version and the later ones all 20 were scored on the erased update, and 7 were certified. The same happened if telecom's store was put back after the refresh.

**Cause.** A member hears of an erasure only with a version's roster changes, and a version whose table contains the return has none. The embedder heard of it under the active version, but gave the row to the next one before it had swept.

**Fix.** A version that is rolling out takes no row that an erasure under the active version has ended, if that customer has been added again and is on its roster. It waits until the sweep has dropped the row, and since [U119](U119-a-roll-out-waited-for-a-sweep-that-was-not-due.md) it calls for that sweep.
To pass over the row would not do, since a sweep under the new version would leave it where `reasons` finds it. The wait ends after 60 s, because no sweep comes while the active version cannot catch up, and a new version is then the only way out.

**Test.** `a_member_that_was_down_across_an_erasure_and_a_return_gives_the_next_version_no_erased_row`, in `intake/returns.rs`, was seen to fail without the fix.

**What is left.** The row still comes back if a restore or a repair brings it after that version is served, and the member's table does not contain it. A row that is only in doubt comes back too, which is [U121](U121-a-withheld-row-was-served-after-the-next-table.md). By reading, so does any if the wait runs out,
or if the next version reaches the row before the member has been sent that roster change, which takes more than 32,768 of those. It counts until the member sends another row, or exports a table beyond it.
No fix of that was built. The bank would have to keep each erasure until every member's table has passed it, and tell it to every version and to `reasons`, which takes a new kind of roster change.
`u105_a_restore_brings_back_no_erased_row_once_the_banks_table_contains_the_return` is expected to fail.

**Cost.** A roll-out can wait for a member's sweep, which usually takes a few seconds, and for at most 60 s at each embedder.
