# TC3. One odd word turned a file's deletions into live rows

**Found** by a tester, a model, in 7.0.0. One `SQL COMPUPDATE` in `op_type` got 200 deleted records served.

**Cause.** One cell that no mark has proved the column a feature. TC6 and TC9 are guesses of the same kind.

**Fix.** One rule, at the top of `source/undeclared_marks.rs`: a column with a mark's name and a cell that may take its row away gets the file refused. Only a table's values as a whole can excuse it, if the odd ones are common or varied. In an update, the model must have learned the very value. A new column with a vague name, such as `type`, is judged by its own values, as a table's would be.

**Cost.** Some features need a line in `change_marks`: an ignored `op` with a `D` in an update, or a `deleted` that has only 0, 1 and 2. A doubted column is read to its end.

**Test.** `undeclared_marks::an_odd_word_does_not_make_a_feature_of_a_mark`.
