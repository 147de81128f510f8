# UR8. A grader writes two rows for a customer if its input is a folder (open)

**Found** by a tester, a model. 7.0.0 has it too. If a customer has a live row and a deleted one, `update` refuses the graded file, or the run halts. No answer is wrong, and the same changes work in one file.

**Cause.** A folder with only a loader's stamps is taken for a table, and the graded file keeps a null grade beside a live one.

**Test**, which is expected to fail: `histories::a_folder_with_a_live_row_and_its_deletion_gives_one_graded_row`.
