# E91b. A repair took a file that had been saved again for a lost one

**Trigger.** A repair lists a file from before the backup in other bytes, or after its ID has expired, and leaves out the later file that replaced its rows. The old rows were served.

**Cause.** The guard knew a file only by the digest of its bytes, and took any that it did not know for a lost one.

**Fix.** Each receipt also has a `Likeness`: a digest of the submission's customers, and of the significant digits of the numbers in the 64 rows with the lowest keys. It is the same in any format and any order of rows or columns. If the log has had a submission that it would not know again, because IDs have expired or an earlier release took it, a file outranks a surviving row only with a position or the word `newer`.

**Why not every cell.** Words, dates and nulls change their form when a file is saved again, and a miss serves an old row. A false match only makes the repair ask for positions. So the digest is loose, and is never used to conclude that two rows are equal.

**Cost.** 9 bytes in each receipt and 8 for each ID in memory, in a field that older batches may lack. In a log that is more than a day or two old, most repairs now need `--first-at`.

**What remains.** A file that was edited, split or merged is not known again while no ID has expired. An expired file can outrank a table that has replaced its rows.

**Tests.** `a_file_from_before_the_loss_is_recognised_in_other_bytes`, `a_file_needs_its_position_to_outrank_a_row_once_the_log_would_not_know_it_again` and `a_submission_is_known_by_its_rows_until_its_id_expires`.
