# S50. Nodes dropped their copies on the store's first word

**Found by** reading, after a tester (a model) had shown that a power cut can undo puts that Garage has acknowledged.

**Trigger.** A node sends decisions or updates to the store, drops its own copy at once, and the store then loses power.

**Cause and fix.** [The design](../stores-that-cannot-be-believed.md#when-a-node-drops-its-own-copy) lists the five places, and the one rule that they now share.

**Cost.** On a bucket, those copies go 5 s later, and some are read once more.

**Test.** `a_file_that_the_disk_cannot_keep_is_not_dropped_on_the_buckets_first_word`, `a_copy_that_mends_the_bucket_as_it_expires_stays_until_the_bucket_has_kept_it` and `a_journal_that_is_due_to_go_stays_until_the_store_has_kept_what_it_put_back`. The wait for release 4's journal has none.
