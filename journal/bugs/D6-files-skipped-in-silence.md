# D6. Files of a partitioned table were skipped in silence

Found by the review of 1.0.0.

**How it showed.** A folder held a Parquet file named `part-00000-91bc.c000`, or one `.csv.gz` among CSV files. `doctor` passed it with 3,000 of 4,000 rows (`partition_files_are_skipped_in_silence.py`).

**Cause.** The listing dropped every file whose extension it did not know.

**Fix.** Spark's `.c000` now counts as no extension, so those files are read. Any other visible file that is not empty, and is not a known companion such as a README or a checksum, makes the folder an error.
The error hides the partition's value, which is a cell. Only names are judged, since the folder is listed again after every pass.

**Test.** `misreadings::no_file_of_a_folder_is_skipped_in_silence`, in `data`.

**Attacked.** An independent review put a part in `.json` beside Parquet, and it was skipped in silence. JSON is now passed over only if its name says that it is a manifest, a schema, a summary or metadata
(`misreadings::rows_in_json_are_not_taken_for_a_manifest`, seen to fail before).

**Cost.** A folder with other litter is refused until that is moved, or its name begins with `_`.
