# D48. A negative amount, a folder named `NA` and an empty part were not read as the documents say

Found by an independent tester, with `doctor --table`. Each test is in `misreadings`, in `data`, and was seen to fail before.

- **`-$9.50` made its column one of categories**, since a currency was dropped only at the ends of a cell. A sign may now come before it (`a_sign_may_come_before_a_currency`).
- **The folder `region=NA` of a Parquet table was read as null**, since a folder's value was read as CSV is. It is now a category's name, as it would be in a file.
  Among numbers it is still null, and so are the spellings that writers give to the folder of nulls (`a_parquet_tables_folder_may_name_a_category_na`).
- **An empty `part-9.parquet` made the table corrupt**, though other empty files are passed over. It now is too. If it is filled while the table is being read, the run halts
  (`an_empty_parquet_part_is_passed_over_as_other_empty_files_are`).

**Cost.** A model that was trained on such amounts as categories needs a `train`, since a `refresh` halts when a column changes its type.
A part that a failed export left empty is now noticed only by the checks for broken data, as an empty CSV part is.
