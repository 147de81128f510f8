# D6. Files of a partitioned table were skipped in silence

**How it showed.** A folder held a Parquet file named `part-00000-91bc.c000`, or one `.csv.gz` among CSV files. `doctor` passed it with 3,000 of 4,000 rows (`partition_files_are_skipped_in_silence.py`).

**Cause.** The listing dropped every file whose extension it did not know.

**Fix.** Spark's `.c000` now counts as no extension, so those files are read. Any other visible file that is not empty, and is not a known companion such as a README or a checksum, makes the folder an error.
The error hides the partition's value, which is a cell. Only names are judged, since the folder is listed again after every pass.

**What remains.** Rows that were exported as `.json` beside Parquet or CSV are taken for a manifest.

**Test.** `misreadings::no_file_of_a_folder_is_skipped_in_silence`, in `data`.

**Cost.** A folder with other litter is refused until that is moved, or its name begins with `_`.
