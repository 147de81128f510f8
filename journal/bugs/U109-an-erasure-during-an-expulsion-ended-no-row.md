# U109. An erasure that came while a member was expelled ended none of its rows

Found by an independent tester who checked the promises on real processes.

**How it showed.** Payroll updated a customer, and was expelled. The bank erased the customer, and payroll was admitted again with its store. When the bank added the customer again, they were scored on payroll's row from before the erasure.

**Cause.** An erasure has positions only for the members of the served version. Any other counted as being at position 0, which ends no row.

**Fix.** For a member that the erasure does not name, every row that was sent under that version or an earlier one is in doubt. It is withheld, and `export new-customers` lists the customer. A row that is sent after the admission counts, by the rule of [U94](U94-an-old-erasure-ends-rows-in-a-new-log.md).
The row is not dropped, since an embedder that has not heard of its expulsion may have acknowledged it after the erasure.

**Test.** `a_row_from_before_an_expulsion_is_withheld_if_its_customer_was_erased_during_that`, in `intake/returns.rs`, was seen to fail without the fix.

**What it does not cover.** The row is served once the bank's table contains the return, which is [U121](U121-a-withheld-row-was-served-after-the-next-table.md). An erasure from release 3.0.0 names no version, and is read as before. One that comes during the very roll-out that admits the member may give it position 0.

**Cost.** The member is missing for such a customer until it sends a row.
