# X91. A reason code missed its column by capitals

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** `days_late_*` did not cover `DAYS_LATE_M1`, so notices gave the code for `*`.

**Cause.** Names were compared as bytes, and one that matched nothing drew no complaint.

**Fix.** Names match by `column_key`. That drops separators, so a prefix that ends in one must also end a word of the column: `late_*` must not take `latest`.

A name that matches nothing stops the release. Two cases are let through, since they can give no false reason and would halt sound files: the name is of a banned column, or no column is left to `*`.

**Test.** `reasons::codes::tests::a_name_finds_its_columns_in_any_spelling_and_one_that_finds_none_is_refused`.

**Cost.** A file that has `*` and names a column which an older version lacks is refused for that version.
