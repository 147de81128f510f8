# D48. A negative amount, a folder named `NA` and an empty part were not read as the documents say

Found by an independent tester, with `doctor --table`. Each test is in `misreadings`, in `data`, and the first two were seen to fail before.

- **`-$9.50` made its column one of categories**, since a currency was dropped only at the ends of a cell. A sign may now come before it (`a_sign_may_come_before_a_currency`).
- **The folder `region=NA` of a Parquet table was read as null**, since a folder's value was read as CSV is. It is now a category's name, as it would be in a file.
  Among numbers it is still null, and so are the spellings that writers give to the folder of nulls (`a_parquet_tables_folder_may_name_a_category_na`).
- **An empty `part-9.parquet` made the table corrupt**, though the page said that empty files are passed over. The page was wrong. Even a Parquet file with no rows has a footer, so this one comes from a failed export,
  and passing over it would score its customers as having no record. A fix that did so was undone. The page now says so (`a_parquet_part_that_an_export_left_empty_is_refused`).

**Cost.** A model that was trained on such amounts as categories needs a `train`, since a `refresh` halts when a column changes its type.

A later tester found a second cost. If a Parquet table is partitioned by a label in words, its folder `outcome=NA` no longer means that those customers have no label. The table is refused, and the error says to list the word under `unknown`.
That is kept, since the same word is refused inside a Parquet file, and nothing shows what its owner meant by it. A label of 0 and 1 is not affected.
