# X39. Dates such as 03/09/2024 were refused, though their column showed the order

**Found** by a tester, a model, in 7.0.0. Any other table took the same cells.

**Cause.** Each cell of a column of dates was read by itself. A history's own dates and those of outcomes had the same fault.

**Fix.** At the first cell with two meanings the whole column is searched, once. If it shows both orders or neither, that cell is refused.

**Test.** `loans::any_row_may_show_the_order_of_the_loans_dates_and_a_local_midnight_is_its_own_day`, and `spellings::*`.

**Cost.** One more reading of the column by each process, for files that were refused before. `csv.dates` spares it.
