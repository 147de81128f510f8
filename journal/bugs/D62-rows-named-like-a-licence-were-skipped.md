# D62. Files of rows that were named `license` or `success` were passed over

Found by an independent tester. The fix of [D56](D56-a-readme-in-a-partition.md) had caused it.

**How it showed.** In a folder of Parquet files, `y=1/license`, `y=1/success.c000` and `success.csv` were passed over with their rows, in silence.

**Cause.** That fix let every companion's name outrank the signs of a file of rows, although the documents name only a README and a manifest.

**Fix.** Only those two do. The others are read or refused, as they were before.

**Test.** `misreadings::no_file_of_a_folder_is_skipped_in_silence`, in `data`, has new assertions, which were seen to fail without the fix.

**Cost.** A real licence with no extension, in a partition whose path has a digit, is refused again.
