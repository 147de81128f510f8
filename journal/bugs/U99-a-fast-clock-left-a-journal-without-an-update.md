# U99. An embedder with a fast clock never copied what it had missed to its journal

Found by an independent tester, on real processes.

**How it showed.** An embedder was down during an update, and then ran for 5 s with its date eight days ahead. Later the store was put back and the other embedder's disk was lost. The update was reported as lost, although an embedder with a sound disk had read it.

**Cause.** A journal passes over entries that have outlived its term, for good. For those that it found at its start, it judged that by its own date and the writer's. [U37](U37-a-leap-of-the-clock-emptied-the-journals.md) had left this.

**Fix.** An entry or an archived row is passed over only if the log's own count of time, which sweeps keep by no wall clock, also says that it is so old.

**Tests.** `u99_a_journal_copies_what_it_missed_although_the_dates_call_that_old`, in `clocks` in `updates`, was seen to fail without the fix.
`a_journal_copies_no_archived_row_that_has_outlived_its_term` made its row old by a false date alone, which is this very bug. It now also lets eight days pass, and asserts what it did before.

**Cost.** That count moves only at sweeps, which may be a day apart, and it loses the time since the last one whenever another process takes them over. So a new disk may copy rows that are about two days older than before, or more after restarts.
Copying an entry that looks old, or that has been swept, takes one more read of the store.

**Heirs.** `a_journal_copies_a_peers_batch_although_the_dates_call_it_old` starts an embedder with its date eight days ahead.
