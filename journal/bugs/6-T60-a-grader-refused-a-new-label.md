# T60. A grader refused a new name in a column that it does not use

**Found by** a tester (a model) of the clients. It is a regression of T32's fix.

**How it showed.** A column had one label for the whole export, and the next night's was refused.

**Cause.** New categories were counted in every column.

**Fix.** They count only where the grader tells values apart, since no grade can change otherwise.

**Test.** `a_count_in_another_unit_is_refused_but_a_new_label_for_the_export_is_not`, in `grade`.

**Cost.** None.

The tester also graded a selection of rare employers into a file. That is still refused, since it looks just like a table whose common employers have new names. [A pipe](6-T56-a-grader-refused-alike-customers.md) takes it as an update, if it is under half of the table.
