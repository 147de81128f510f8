# U91. A restore of a member's store, or a repair, brought back rows that an erasure had removed

Found by an independent tester who followed the runbook on real processes.

**How it showed.** Telecom updated 40 customers, the bank erased them, telecom's sweep dropped their rows, and the bank added them again. Telecom's store was then put back to before the erasure.
After the next `refresh` they had their old rows, and 24 were certified approvals. After a repair by hand that happened at once.

**Cause.** Only the sweep stood between an erased row and its customer's return, and an embedder forgot the erasure once it had swept or had seen the return. Nobody could have told it again.
The erasure's position ([U24](U24-a-row-after-an-erasure-was-swept.md)) was only in the memory of the coordinator that had collected it, as the least of a whole reply, and was left out whenever a version replayed the log.

**Fix.** The position now goes with each roster change, in the bank's signed changes, and so is in the stored entries. An addition has that of its customer's latest erasure, since the version that adds them need not have erased them.
Every coordinator can therefore relay it, in every version. An embedder passes over each row that was first sent up to that position, and its sweep drops them again.

A row that a journal has appended again is judged by its old position. A repair's row is from before the erasure if its loss ends at or before that position, and from after it if the loss begins later. Otherwise nobody can tell, so it is withheld,
and `export new-customers` lists the customer. `reasons` follows the same rule, which is in `updates/src/erasures.rs`.

**Tests.** `a_restore_brings_back_no_row_from_before_an_erasure` and `a_repair_brings_back_no_row_from_before_an_erasure`, in `intake/returns.rs`, were seen to fail without the fix.

**What it does not cover.** An erasure that the bank hands in by a repair had no position, which was [U106](U106-a-repaired-erasure-ended-no-row.md). Once the bank's table contains the return, the customer is scored from the members' tables like anyone else,
and an update that is back in a log then outranks an older table's row, as anyone's does. That is what is left of [U105](U105-an-erased-row-outranked-the-table-after-a-return.md).

This fix caused [U94](U94-an-old-erasure-ends-rows-in-a-new-log.md), which is fixed too.

**Cost.** The bank's changes, the outline of a version and the slopes each have a new field, and the reply to the coordinator has lost one. The bank's embedders hold about 100 bytes for each entry of erasures.
After a repair whose loss spans an erasure, the member is missing for that returned customer until it sends a row. A customer who returns before the sweep no longer gets their old rows.
