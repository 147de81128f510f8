# E31. A repaired file with no position outranked a later row that was never lost

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Monday's file and Tuesday's changed the same customers, and only Wednesday's was lost. A repair with Monday's and Wednesday's succeeded, and put them back to Monday's rows.

**Cause.** [E21's check](6-E21-an-older-file-outranked-a-later-one.md) was made only for a file that was called `older`. Without a position, the repair looked for later rows only inside the loss.

**Fix.** It makes the same check for such a file. A row whose place a later file of the repair has taken needs none, so a complete list passes.

**Test.** `a_file_with_no_position_does_not_outrank_a_later_row_that_was_never_lost`.

**Cost.** A file that really was sent again, after another had replaced its rows, needs its position or `newer`.

**A needless refusal.** The check also refused a file whose customer had been sent a new row since the loss, although the file could change nothing for them. Any row at or above the file's position now excuses it. `a_repair_takes_a_file_whose_rows_have_all_been_replaced_since_the_loss` failed before.
