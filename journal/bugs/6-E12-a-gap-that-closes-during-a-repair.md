# E12. A journal that returned during a repair was outranked by older files

**Found by** a tester (a model) of recorded requests.

**How it showed.** An embedder with a full journal started while 300 files were being handed in. The command succeeded, and an older file was served for good.

**Cause.** With no gap, a file went just above `Repair-After`. That was meant for a repair that began with no gap, and so names the position below the loss. This one named the loss's end.

**Fix.** The request says which it is, by `First-At: before-recovered`. Any other file that lacks its true position gets 409 once the gap has closed.

**Test.** `a_journal_that_returns_during_a_repair_is_not_outranked_by_an_older_file`.

**Cost.** The operator runs the repair again.
