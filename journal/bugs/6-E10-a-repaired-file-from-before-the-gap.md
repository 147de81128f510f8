# E10. A repair served a row from before an erasure

**Found by** a tester (a model) of recorded requests.

**How it showed.** A journal put back all but the last update. The operator handed in every file since the backup, as documented. The first file's row was served for a customer who had since been erased and added again.

**Cause.** A file with no position was taken to be from inside the gap, and so to follow every erasure that was stored before the gap. But the gap is only what no journal had.

**Fix.** `updates/src/dating.rs` states what a repair may assume. Such a file may be as old as the first position that the store ever lost, or as the log's first copy of the same bytes. If a kept table lies between that copy and the gap, the repair asks for positions.
Skipping a file whose bytes the log has was rejected, since the same file may have been sent twice, and the second lost.

**Test.** `a_repaired_file_without_its_position_follows_no_erasure_that_may_have_come_after_it` and `a_file_that_the_backup_has_does_not_outrank_the_table_that_followed_it`.

**Cost.** More rows of returned customers are withheld by a repair, and must be sent again. Each file costs two passes over the remembered IDs.

## A file whose ID has expired

The log cannot recognise such a file, so its row still passed an erasure from before the loss. Now, once any IDs have expired, a file with no position may be of any age, and follows no erasure.

**Test.** `a_file_whose_id_has_expired_brings_no_erased_row_back_in_a_repair`.

**Cost.** In a log that is more than a day or two old, a repair without positions withholds and lists its rows for everyone who was ever erased.

**What stays.** For a customer who was never erased, such a file is taken for a lost one, and outranks the rows before the loss. A log that remembered every file could only ask, since the same bytes may have been sent again and lost. Only the operator knows.
