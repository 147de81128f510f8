# E12. A journal that returned during a repair was outranked by older files

**Found by** a tester (a model) of recorded requests.

**How it showed.** An embedder with a full journal started while 300 files were being handed in. The command succeeded, and an older file was served for good.

**Cause.** With no gap, a file went just above `Repair-After`. That was meant for a repair that began with no gap, and so names the position below the loss. This one named the loss's end.

**Fix.** The request says which it is, by `First-At: before-recovered`. Any other file that lacks its true position gets 409 once the gap has closed.

**Test.** `a_journal_that_returns_during_a_repair_is_not_outranked_by_an_older_file`.

**Cost.** The operator runs the repair again.

**The same between the check and the commit.** The gap could still close after a file's position was chosen. The file now carries the gap's start into the commit, which refuses it if that has moved. `a_file_is_refused_if_the_loss_comes_back_between_the_choice_of_its_position_and_its_commit` fails without that.
