# U43. A plain update was refused if the table's ID was `CUSTOMER_ID`

Found by an independent tester who attacked the fix of U25.

**Cause.** That fix refuses rows with a column that is the table's ID but for case, and `customer_id` itself was such a column.

**Fix.** Only the other columns are compared.

**Test.** `a_plain_update_is_taken_although_the_tables_id_differs_from_it_only_in_case`, in `data`.

**Cost.** None.
