# V2. A test counted uploads where it meant objects

**Seen** once on a busy machine: `a_server_that_missed_the_ends_of_uploads_has_only_the_unfinished_ones_aborted` found eight uploads for four objects.

**Cause**, by reading. A call that is slow or fails is repeated, and each attempt begins an upload. The hourly abort is there for those.

**Fix.** It compares the objects' names, and then waits for the abort of every upload that it first saw.
