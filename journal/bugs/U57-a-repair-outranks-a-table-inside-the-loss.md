# U57. A repair outranked a table whose position was inside the loss

Found by an independent tester of the operator's tools.

**How it showed.** Payroll updated some customers, exported a table with newer rows for them, and sent one more update. Its store and its journals lost both updates, and it handed both files in again. Those customers were then scored on the update's older rows.

**Cause.** A repair's entry had one position for the whole loss ([U26](U26-a-late-repair-outranked-a-newer-table.md)). Nothing said whether a file was first sent before the export or after it, and the two histories leave the same bytes.

**Fix.** The operator can give each file's old position, with `--first-at` or the header `First-At`, and a table from that position on outranks it. If a kept version's table is inside the loss, the embedder refuses rows that come without one, and says what to give.
If such a table comes only after a repair without positions, the run halts and asks for a later export. The trainer looks again when it signs, in case the repair came during the run.

**Tests.** `positions::a_table_whose_position_is_inside_a_loss_outranks_only_the_files_that_were_sent_before_it`, in `updates`, and `intake::journals::a_repair_asks_for_each_files_position_if_a_table_was_exported_between_the_lost_updates`.
They replace a test that expected the table to win with no position given, which would be wrong for a file that was sent after the export.

**Cost.** One more option and header, and the refusal and the halt above. A trainer reads the log's indexes twice more for each version. No format has changed.
