# U56 again. A put that is answered late makes an overdue update fresh

**Found by** a developer (a model) who wrote [U56's](U56-an-append-that-was-held-up-made-an-update-fresh.md) lost test again.

**How it shows.** A batch lands, and its embedder hears so 25 s later. It then says that the change has not waited at all, though a peer may have acknowledged a retry at once. With no coordinator, the replaced row would be certified for that much longer. This time it was shown only on the log.

**Cause.** `UpdateLog::put` reads the clock after the put.

**Fix.** It reads it before the put.

**Test.** `a_change_has_waited_since_its_put_began_however_late_that_is_answered`.

**Cost.** None.
