# U89. A version that caught up on updates without one of its columns held up the served version's updates

An independent tester found this regression from the fix of [U84](U84-one-unreadable-cell-spoiled-its-entry.md).

**How it showed.** Payroll had 32,768 rows of 321 columns in its log, added a column, and trained with `--accept-data-change`. Meanwhile its new updates waited up to 8 s each. No answer was wrong.

**Cause.** If one column of an entry could not be read, the embedder sliced, judged and binned every column of every row alone. The served version's news shared the reply.

**Fix.** `RowBinner::bin_each` bins each readable column whole, and decides once that a column is absent. It goes cell by cell only through a column that has an unreadable cell.

**Test.** No test asserts a speed, so `only_a_column_with_an_unreadable_cell_is_binned_cell_by_cell`, in `binner.rs`, counts the calls instead. Only the tester's script shows the wait. `each_row_of_an_update_is_binned_as_it_would_be_alone`, in `data/tests/data/updates.rs`, checks that the cells are as before.

**Cost.** None.
