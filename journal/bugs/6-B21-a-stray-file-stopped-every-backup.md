# B21. A stray file stopped every backup

**Found by** a reviewer (a model) of the design, as a lead.

**How it showed.** With a file such as `b (copy)` in a store's folder, `backup` failed. So would a `lost+found` that its user may not read.

**Cause.** Listings named every file, and reading one checks its name.

**Fix.** A listing passes over whatever cannot be an object's name, in a folder or a bucket.

**Test.** `files_that_cannot_be_objects_stop_no_backup`.

**Cost.** None. A key such as `a//b` still fails a bucket's listing, inside the S3 client.
