# T11. `csv.dates` did not reach Parquet's strings

**Found by** a tester (a model) of members' files.

**How it showed.** The description said `month-first`, and an update as strings in Parquet was read with the day first. 268 of 300 answers changed.

**Cause.** Only the readers of CSV and NDJSON were told of the description.

**Fix.** Parquet's strings get its order and its mark, and the names of folders its order.

**Test.** `meanings::a_description_says_how_parquets_strings_and_folders_are_written`, in `data`, was seen to fail without the fix.

**Cost.** Where a Parquet table states either, its strings are binned row by row, and not by their dictionary. Such a column that was read as categories may turn into numbers at the next `train`.
