# U59. After a repair by table, customers who were erased and added again were certified on a member's nulls

Found by an independent tester who tried to break the fix of [U49](U49-added-customers-lost-rows-that-were-left-to-a-table.md). It is a gap in that fix, and the build before it had the bug too.

**How it showed.** The bank erased 60 customers and added them again, and payroll sent their rows. Payroll's machine was lost, and it repaired with no files and exported a table that had them all.
The next version scored 53 of them on a wrong row, with nobody missing, and certified 35 of those answers. For 20 brand-new customers it rightly named payroll as missing.

**Cause.** U49's fix asks whether the table may have the customer, and looked only at the list of the table's customers who are off the roster. A customer who returns can be on it.

**Fix.** `Waiting::may_have` now counts anyone on the roster, for both of its callers. The member is missing for such a customer until it hands in their row, or until the bank's table contains their return. `export new-customers` lists them.

The table's row is not used in its place, since nothing shows whether it is from before the erasure.

**Test.** `intake::journals::a_returned_customer_whose_row_was_left_to_the_table_is_not_scored_on_nulls`.

**Cost.** From a repair by table on, the member is missing for every returned customer on the roster for whom it has sent no row, even if its table lacks them. It used to give nulls for those.
