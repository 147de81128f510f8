# TM4. The bank's unchanged table made up for lost rows

A tester, a model, found it while checking the fixes for X13 to X16. 7.0.0 has it too.

**Trigger.** The bank lost 200 acknowledged rows and left them to its table. Its export failed, and its script stated the loss's end. The run only warned, and 142 answers went back, 20 from decline to approve.

**Cause.** We had let the bank off the halt, since it may have lost only erasures.

**A first fix** took that exception out. It halted a bank that had lost only an erasure, and whose table had no reason to change. An older case showed that.

**Fix.** An erasure's signed origin now says whether its batch held any row. Members hand erasures back, so the run can tell. An unchanged table passes a loss only if every lost batch is shown to have had none.

**Cost.** Erasures have one more field. If no member has the lost erasure, or an earlier release made it, nothing shows what its batch held. The run then halts until the table's rows are written in another order.

**Tests.** `no_unchanged_table_makes_up_for_lost_rows_until_it_is_written_again`, and `the_banks_unchanged_table_passes_a_loss_only_if_that_is_shown_to_have_held_no_rows`.
