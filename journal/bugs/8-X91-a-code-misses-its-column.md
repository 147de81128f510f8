# X91. A reason code missed its column by capitals

**Found by.** A tester, a model, in 7.0.0.

**How it showed.** `days_late_*` did not cover `DAYS_LATE_M1`, so notices gave the code for `*`.

**Cause.** Names were compared as bytes, and one that matched nothing drew no complaint.

**Fix.** Names match by `column_key`. That drops separators, so a prefix that ends in one must also end a word of the column: `late_*` must not take `latest`.

A name that matches nothing stops the release. [TD2](8-TD2-a-broader-prefix-hides-a-mistyped-name.md) says which are let through, since they can give no false reason.

**Test.** `reasons::codes::tests::a_name_finds_its_columns_in_any_spelling_and_one_that_finds_none_is_refused`.

**Cost.** A file that has `*` and names a column which the member has never had is refused. The tester's own file did. Without that name, all 71 late payers got the right code.
