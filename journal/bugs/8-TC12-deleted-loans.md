# TC12. Deleted loans were learned from

**Found** by a tester, a model, in 7.0.0: 6,244 loans counted instead of 4,744.

**Cause.** The table of loans did not get the history's `change_marks`, which X38's fix mends. Nor was it searched for undeclared marks, or for being a log of changes.

**Fix.** It is held to both checks, the second by the loan's ID.

**Cost.** One more reading of a doubted column, and two if the table has kinds of change.

**Test.** `undeclared_marks::a_table_of_loans_is_held_to_the_same`.
