# U57. A repair outranks a table whose position is inside the loss

Found by an independent tester of the operator's tools. **It is open.**

**How it shows.** Payroll updates some customers, exports a table with newer rows for them, and sends one more update. Its store and its journals lose both updates, and it hands both files in again. Those customers are then scored on the update's older rows, until a later table or update replaces them.

**Cause.** A repair's entry has one position for the whole loss ([U26](U26-a-late-repair-outranked-a-newer-table.md)). Nothing says whether a file was first sent before the export or after it, and the two histories leave the same bytes.

**The fix to try.** Have the operator give each file's old position, and refuse a repair without those if a table's position is inside the loss. To halt the next run would not be enough, since the served version can have such a table too.

**Test.** `u57_a_repair_does_not_outrank_a_table_whose_position_is_inside_the_loss`, in `updates`, is expected to fail.
