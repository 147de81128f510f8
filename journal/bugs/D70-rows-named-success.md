# D70. A file of rows that was named `success.tsv` was still passed over

Found by an independent tester, behind the fix of [D62](D62-rows-named-like-a-licence-were-skipped.md).

**How it showed.** Beside a Parquet file, 100 rows in `success`, `success.tsv` or `success.jsonl` were left out in silence.

**Cause.** `success` and `license` made a file a companion, whatever its extension.

**Fix.** A licence is passed over only with no extension or with `.txt`. A marker of success is passed over if it is empty or begins with `_`, like any other file.

**Test.** `misreadings::no_file_of_a_folder_is_skipped_in_silence`, in `data`, has new assertions, which were seen to fail without the fix.

**Cost.** A `SUCCESS` file that holds anything is refused by name.
