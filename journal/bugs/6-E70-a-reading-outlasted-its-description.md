# E70. What was found of a table outlasted its description

**Found by** a tester (a model) of the fixes. The first way is in 5.0.0 too.

**How it showed.** Each discarded 60 acknowledged updates, with no warning.

- A run read a stale export under a wrong `id_form` or `ignore`, so that it saw no row that differed from an update. It halted for another reason. Once the description was corrected, the same file was published.
- An old export was put back under the present `contains_updates`. The candidate warned, so the operator cancelled it and removed that line. The next run still believed it.

**Cause.** `tables::find` remembered what a file contains by its bytes alone, even if the run failed, and a later reading replaced an earlier one.

**Fix.** `tables/readings.rs` has the rule: a reading holds for the same bytes under the same description. That covers every setting but `source` and `s3`. Under another description it is a claim, and the table must have each latest update that the claim would discard. A proof needs the whole log for that. A stated position that drew a warning, or that was not the only finding for those bytes, is no claim once its line has gone.

We weighed two simpler rules. Forgetting a reading at any edit would halt a harmless one whenever an update had come since the export. Keeping one reading for each description would bring a wrong one back as soon as its correction was removed.

**Tests.** `what_was_proved_of_a_file_counts_only_while_it_is_read_in_the_same_way` and `a_position_that_has_been_taken_back_is_not_believed` failed before. `tables::tests::descriptions` also has other settings, harmless edits, logs that lack updates, and earlier releases' readings. `a_stale_export_is_compared_again_once_its_description_is_corrected` and `an_old_export_does_not_keep_a_position_whose_line_was_removed` run on real processes, and were seen to fail without the fix.

**Cost.** A digest more in each reading, and one comparison after an edit. An unchanged table with no line now halts after an edit if a row has moved on from its update, or if it was proved and the log has since lost or let go of updates. Removing a true line is such an edit, although 5.0.0 allowed it: the files are those of a stale export whose wrong line was removed. Stating the position ends each halt.

**What is still believed, and why.**

- A reading of an earlier release does not say how the file was read, so it takes the description of the next run. Comparing it again would halt sound tables at the upgrade, since 5.0.0 let rows move on and let go of their updates.
- A position whose line is removed, if nothing speaks against it: it is too low and drew no warning, or the updates that the table lacks are no longer in the log. A true position looks the same.
