# VR6. A grader's folder settled a tie by its files' names

**Found** by a tester, a model, in the fix for UR8, which caused it. 200 deletions in `part-10` lost to the updates in `part-9`. Two nights' whole exports were merged, and two deletions of one stamp were refused.

**Cause.** A folder's lines were trusted as one file's are.

**Fix.** Lines settle no tie in a folder of several files. A folder of a whole table's size may not have two live rows for a customer. Two deletions need no order.

**Cost.** A folder with such a tie needs `feed.order`, or its files graded one by one.

**Test.** `histories::the_names_of_a_folders_files_settle_no_tie_and_two_whole_exports_are_not_merged`.
