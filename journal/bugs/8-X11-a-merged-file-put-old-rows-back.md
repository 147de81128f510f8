# X11. A merged file put rows from before the backup over newer ones

**Found by** a tester (a model), in 7.0.0. It was what remained of [E91b](7-E91b-a-file-that-was-saved-again.md).

**Cause.** The guard recognised only whole files.

**Fix.** Unless a file has a position or is called `newer`, each row that would outrank something is compared with all its customer's rows in the store, the dead ones too. The repair stops if it has the numbers of one that a later row or a kept table has replaced. If the store has been thinned or IDs have expired, any row may be such a one, and that now also counts against a table.

**Tests.** `a_merged_file_does_not_put_a_replaced_row_over_its_successor`, `a_row_that_only_a_table_has_replaced_is_recognised_in_a_merged_file_and_after_its_id_has_expired`, and the merged files of `tests::repair_schedules`.

**Cost.** Such a file reads the heads of the whole log, and its customers' old cells. It was not timed. A lost row that returns to an earlier value now needs its position or `newer`.
