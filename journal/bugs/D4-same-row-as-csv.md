# D4. An unchanged row got another answer when it was handed in as CSV

Found by the review of 1.0.0.

**How it showed.** 300 unchanged rows were sent as CSV. With a Parquet table's category `NA`, 93 declines became approvals, and with padded text 92. With a `.tsv` table under `decimal = ","`, a plain 1.897 was read as 1897
(`same_row_gets_another_answer_as_csv.py`).

**Cause.** CSV's cells were trimmed and `NA` was null, while Parquet's were taken as they were. And an update was opened with the table's decimal mark, but without the tab that the table's extension implies.

**Fix.** Both formats are binned by one rule (`data/src/preprocessing/categories.rs`). A name that the bins know is taken exactly, and any other is trimmed or null. Fitting is unchanged, so Parquet keeps a real category called `NA`,
and stored bins need no migration. An update is now opened with the table's real delimiter, so a file with commas falls through to the plain dialect.

If a table has commas both between its cells and as its decimal mark, nothing tells its dialect from the plain one. An update for it is refused if a cell, such as 1.250, has a different value in each.

**Tests.** `misreadings::a_row_gets_the_same_cells_in_either_format`, `a_plain_update_does_not_take_the_decimal_mark_of_a_table_with_tabs` and `an_update_that_two_dialects_would_read_differently_is_refused`, in `data`.

**Attacked.** An independent review ran the comparison of a table with its updates, and found that it still had the old rule. A CSV update to `NA` was held to be in a Parquet table that had a null there, though the bins tell them apart,
and an unchanged padded name was held to differ. The comparison now reads names as the bins do (`misreadings::a_table_has_an_update_only_if_their_categories_are_read_alike`, seen to fail before).

**Cost.** In Parquet, a spelling of null that is too rare to have a bin is now missing, where it was "other".
