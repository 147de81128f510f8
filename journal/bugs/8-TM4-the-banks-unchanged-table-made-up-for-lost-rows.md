# TM4. The bank's unchanged table made up for lost rows

A tester, a model, found it while checking the fixes for X13 to X16. 7.0.0 has it too.

**Trigger.** The bank lost 200 acknowledged rows and left them to its table. Its export failed, and its script stated the loss's end. The run only warned, and 142 answers went back, 20 from decline to approve.

**Cause.** We had let the bank off the halt, since it may have lost only erasures.

**Fix.** The exception and its warning are gone.

**Cost.** A bank that lost only erasures, and states a position past them, must change its table's bytes, as by writing the rows in another order.

**Test.** `no_unchanged_table_makes_up_for_lost_rows_until_it_is_written_again`, which replaces the test that asked for the warning.

**Open: the fix halts a sound table.** If the bank has lost only an erasure and gives that up, its table has no reason to change, but the run halts. Every application is refused until the rows are written in another order. An older case, which holds on 7.0.0, showed that twice. It has no test yet. The run needs to know whether a loss held any row, as the bank's floor might tell it.
