# D58. One stray date made a column of amounts count as dates

Found by an independent tester. The fix of [D55](D55-dates-and-bare-numbers-still-mixed.md) had caused it.

**How it showed.** A CSV column had one date among 3,900 amounts. Every Parquet update of that member was refused until the next training.

**Cause.** The first cell that looked like a date decided for the column.

**Fix.** Text counts as dates only if at least half of the sampled cells are. Bins of numbers that had stray dates refuse Parquet's dates and times, but take dates in text, since the table itself has some.

**Test.** `misreadings::a_stray_cell_does_not_decide_whether_a_column_holds_dates`, in `data`, was seen to fail without the fix.

**Cost.** A preprocessing has one more field for such a column.

**Attacked.** An independent tester found one more cost: a CSV column in which most cells are `0` and the rest are dates counts as numbers, so Parquet dates are refused for it.

**A null that is shaped like a date.** A cell has since counted as a date only if it parses as one, and no word for null does. MySQL's `0000-00-00` instead made its column one of categories, with a warning. It is now a null: see `a_null_that_is_shaped_like_a_date_is_a_null`.
