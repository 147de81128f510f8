# D68. Dates that a CSV file wrote as bare numbers were read as seconds

Found by an independent tester of the clients and connectors, behind the fix of [D55](D55-dates-and-bare-numbers-still-mixed.md).

**How it showed.** 1,000 unchanged rows came as CSV, with their dates written as `20260131`. They were acknowledged, and 771 risks changed with no alert. Milliseconds and Excel's serials did the same.

**Cause.** Bins that were fitted to dates refused bare numbers only in Parquet, since a CSV table may itself have strays, such as a 0 for "never".

**Fix.** The bins of a column with dates keep the distinct strays that they saw, however many rows have them, or their range if there are over eight and most cells are dates. An update with any other bare number is refused, but for a number under 10,000 or one of nines alone, which is no date.
A table is refused if a whole batch of it has such a number and no date. Rows that are already in a log are read as before.

**What failed.** The first fix kept the strays' range, and only if most cells were dates. An independent tester got 20260131 past it with the codes 0 and 99999999, and with a column that was mostly 0. It also refused a 0 that the history lacked. A second attack got past the next fix with many years among the dates, and with Parquet's integers, and had a sound 1200 refused. The test has all of those.

**Test.** `misreadings::dates_that_text_writes_as_bare_numbers_are_refused`, in `data`, was seen to fail without the fix.

**Cost.** A preprocessing has one more field for each column of dates. Earlier bins are not checked, nor is a column that is mostly large numbers. An update with a new large code is refused until bins have been fitted to a table that has it, and one for a column of times of day must come as Parquet.
