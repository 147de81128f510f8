# U121. A withheld row is served once the bank's table contains its customer's return

Found by an independent tester of the fix of [U109](U109-an-erasure-during-an-expulsion-ended-no-row.md).

**How it shows.** Telecom updated 40 customers, its table did not contain that, and it was expelled. The bank erased them. Twenty returned before telecom was admitted again with its store, and the bank's table contained that. They were scored on the erased rows from the admission on, and were never listed.
The other twenty returned afterwards, and were withheld and listed. After one `refresh` whose bank table contained their return, they too were scored on the erased rows. It takes no fault. By reading, the rows that U106 withholds go the same way.

**Cause.** It is that of what is left of [U105](U105-an-erased-row-outranked-the-table-after-a-return.md). A version whose table contains the return has no roster change for the customer, so it never hears of the erasure. A row that is only in doubt is not swept, so that version takes it from the log.

**What was tried.** A trial build had the roll-out wait for the rows in doubt too, and had its sweep drop them. None of the second twenty was then on an erased row, but all of the first still were.
And it lost good rows: a repair had put 20 acknowledged rows in doubt, as in [U120](U120-a-repair-withheld-rows-from-after-an-admission.md), and after the `refresh` 18 of those customers were scored on other rows, with no member named as missing. Without the trial all 20 were right. So it was not kept.

**What was not built.** The member could store which rows it has withheld, and withhold them under later versions. That would not help the first twenty, a restore would lose the note, and `export new-customers` could not list those customers, since it knows only a version's additions.
A whole fix needs what U105 needs: the bank must keep each erasure until every member's table has passed it, and tell it to every version and to `reasons`.

**Fix.** That is now built. A member that is admitted gets the register of erasures, and [the rule](../what-a-table-contains.md) withholds a row that crossed one under every version, until the member sends another or its table contains that row.

**Test.** `u121_a_withheld_row_is_not_served_once_the_banks_table_contains_the_return`, in `intake/returns.rs`, failed before, and passes.
