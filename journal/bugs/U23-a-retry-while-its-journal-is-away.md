# U23. A retry is applied again while the only journal with its ID is away

This bug is open. It is what remains of [U10](U9-U10-R8-what-a-repair-left-out.md) when a journal survives but is out of reach.

**How it showed.** In random histories of restores, restarts and retries, 4 of 2,800 ended with an older row in the place of a newer one.

**Cause.** After a restore, a retry reaches an embedder that has never seen its ID, while the embedder whose journal has it is down. The retry cannot be told from a new submission, so it is taken, and undoes what followed it.

**What was tried.** When the journal returns, it appends the newer entries again, as [R7](R7-restore-loses-updates.md) describes. That mends a single restore, though the retry is served until then. It does not always survive a second restore.

**A fix to try.** While a loss is open, refuse with 503 every submission that is not part of a repair, unless its ID is known. That costs the member its feed until the journal returns or the operator gives up.

**Test.** `a_retry_between_two_restores_undoes_nothing` in `updates`, which is expected to fail.
