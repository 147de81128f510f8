# D68. Dates that a CSV file wrote as bare numbers were read as seconds

Found by an independent tester of the clients and connectors, behind the fix of [D55](D55-dates-and-bare-numbers-still-mixed.md).

**How it showed.** 1,000 unchanged rows came as CSV, with their dates written as `20260131`. They were acknowledged, and 771 risks changed with no alert. Milliseconds and Excel's serials did the same.

**Cause.** Bins that were fitted to dates refused bare numbers only in Parquet, since a CSV table may itself have strays, such as a 0 for "never".

**Fix.** Such bins now keep the least and the greatest stray that they saw. An update with any other bare number is refused. A table is refused if a whole batch of it has such a number and no date. Rows that are already in a log are read as before.

**Test.** `misreadings::dates_that_text_writes_as_bare_numbers_are_refused`, in `data`, was seen to fail without the fix.

**Cost.** A preprocessing has one more field for a column with strays. An update with a new kind of stray is refused until the next training, and one for a column of times of day must come as Parquet.
