# D22. A loss of power could empty a grader

Found by the review of 1.0.0.

**How it showed.** `grade fit` and `grade apply` renamed their output into place with no sync.

**Cause.** `write_whole`, which they share with the exports, never synced its draft.

**Fix.** It syncs the draft before the rename, and the folder after it.

**Test.** `written_files::the_heads_are_private_and_on_the_disk_before_they_take_their_name` watches the calls to `fsync` of one command that uses it.

**What failed.** Nothing else was tried.

**Attacked.** An independent review read the fix, ran its test, and found no fault.

**Cost.** These commands wait for the disk before they end.
