# L7. One bad bit made the gateway delete a whole file from its outbox

Found by the review of 1.0.0.

**How it showed.** In `damaged_outbox_file_is_deleted.py`, one bit of a waiting file's footer was changed, and the gateway deleted the file although all 500 decisions in it could still be read.

**Cause.** The outbox deleted a file that failed its digest, without storing it.

**Fix.** It is stored first, as `_damaged-<digest>.bin` in its stream's folder. The gap is still stated, unless a mirror fills it. A file whose name is not the log's is left alone.

**Test.** `files_wait_for_the_store_and_a_damaged_or_unreadable_one_holds_up_no_other` in `decisions` now finds the damaged bytes in the store.

**Attacked.** An independent review read the fix, and saw its test fail without it. It tried no variant on the outbox.

**Cost.** None.
