# UR8. A grader wrote two rows for a customer if its input was a folder

**Found** by a tester, a model. 7.0.0 has it too. If a customer had a live row and a deleted one, `update` refused the graded file, or the run halted. The same changes worked in one file.

**Cause.** A folder's order was not read, and the graded file kept a deleted row as a second row with no mark.

**Fix.** A folder that can delete rows, and is no larger than a submission, is read as one file is. Where no order settles it, the deleted row keeps its mark in the graded file. So a table leaves it out and an update is refused, just as without a grader. To drop that row would have lost deletions.

**Cost.** Such a folder is read once more, and is held in memory if it repeats a customer.

**Test.** `histories::a_folder_with_a_live_row_and_its_deletion_gives_one_graded_row` and the one after it.
