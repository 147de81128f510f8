# E90. A repair that was refused left rows that outranked the corrected one

**Found by** a tester (a model) of the operator's tools.

**How it showed.** Wednesday's and Thursday's files were lost. A repair with Monday's and Wednesday's was refused for [Monday's](6-E31-an-undated-file-outranked-a-later-row.md). A second, with Wednesday's and Thursday's, succeeded in silence, and Wednesday's rows were served.

**Cause.** The first had stored Wednesday's rows at the loss's end. A row whose place was taken was dropped, on the assumption that a newer file of the same list had taken it.

**Fix.** That assumption is now checked. The embedder names the repaired files that would be served in place of a file's rows, and the command stops unless each comes later in its list. As a way out, rows that came with no `First-At` keep out none that have one, so the rule for undated rows decides between them. Those whom it withholds are listed. A row that is sent with `update` also clears the way.

| option | why not |
|---|---|
| Check every file before storing any | A wrong list that is interrupted would leave the same rows. |
| Let the later attempt win | Rows at one position are ordered by stream, which is not by time if there are two embedders. And an operator who lists only the files that were left would put older rows over newer ones. |

**Tests.** `a_true_position_outranks_what_a_refused_repair_has_left`, `a_repair_lists_those_whom_a_refused_one_has_left_in_doubt` and `a_repair_stops_while_what_a_refused_one_has_left_outranks_it`. `a_repair_that_was_cut_short_passes_with_the_same_list` is the sound case.

**What failed.** At first a true position also displaced a row that was called `newer`. In one list, the file at the loss's end would then have outranked a later one. `a_file_that_is_called_newer_outranks_the_one_at_the_end_of_the_loss` guards that.

**Cost.** One more pass over each file's customers, and the field `outranked_by`. A corrected list may need positions or an `update`, and so does a file that was saved again between two attempts. Nothing takes back the rows of customers who are in no file of the corrected list, so a refusal says which files stay stored.
