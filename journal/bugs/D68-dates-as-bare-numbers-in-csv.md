# D68. Dates that a CSV file wrote as bare numbers were read as seconds

Found by an independent tester of the clients and connectors, behind the fix of [D55](D55-dates-and-bare-numbers-still-mixed.md).

**How it showed.** 1,000 unchanged rows came as CSV, with their dates written as `20260131`. They were acknowledged, and 771 risks changed with no alert. Milliseconds and Excel's serials did the same.

**Cause.** Bins that were fitted to dates refused bare numbers only in Parquet, since a CSV table may itself have strays, such as a 0 for "never".

**Fix.** The bins of a column with dates keep the distinct strays that they saw, if there are at most eight, however many rows have them. An update with any other bare number is refused, but for a small number or one of nines alone, which is no date.
A table is refused if a whole batch of it has such a number and no date. Rows that are already in a log are read as before.

**What failed.** The first fix kept the strays' range, and only if most cells were dates. An independent tester got 20260131 past it with the codes 0 and 99999999, and with a column that was mostly 0. It also refused a 0 that the history lacked. The test now has all three.

**Test.** `misreadings::dates_that_text_writes_as_bare_numbers_are_refused`, in `data`, was seen to fail without the fix.

**Cost.** A preprocessing has one more field for each column of dates. A column that itself mixes dates with many bare numbers is not checked, nor are earlier bins. An update with a new large code is refused until bins have been fitted to a table that has it, and one for a column of times of day must come as Parquet.
