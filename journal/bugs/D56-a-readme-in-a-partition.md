# D56. A README in a partition made a table unreadable

Found by an independent tester of the clients and connectors.

**How it showed.** A folder of Parquet files was refused if it held `year=2026/README`, `year=2026/manifest` or `manifest.csv`.

**Cause.** A name with no extension was taken for Parquet if its path had a digit, and any CSV file for rows, before either was asked whether it was a companion.

**Fix.** That is asked first. Among CSV files, `manifest.csv` is still read, since it may hold rows.

**Test.** `misreadings::no_file_of_a_folder_is_skipped_in_silence`, in `data`, has a new assertion, which was seen to fail without the fix.

**Cost.** None.
