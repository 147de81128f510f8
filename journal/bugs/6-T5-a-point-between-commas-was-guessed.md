# T5. Between commas, `1.250` was guessed

**Found by** a tester (a model) of members' files.

**How it showed.** A table with `950` and `1.250` was published in silence, and 881 of 881 answers changed.

**Cause.** A comma as delimiter was taken for proof of a decimal point.

**Fix.** The point is presumed, and `Points` judges that once the file has ended, by its cells and by the bins. Application fields are judged by their cells. See [one reading](../one-reading.md).

**Test.** `meanings::commas_between_cells_do_not_prove_a_decimal_point` and `meanings::a_point_is_shown_by_a_cell_in_any_batch`, in `data`, were seen to fail without the fix.

**Cost.** A sound file that looks the same needs `csv.decimal = "."`. A column in which every cell has three decimals is looked over once more.
