# U36. A row from a clock that was ahead undid a later erasure

This also covers U39, which is open.

**How it showed.** One of the bank's embedders took a row while its clock was an hour ahead, and then stopped. The bank's store was put back, and the other embedder took that customer's erasure, which `erase` confirmed.
When the first embedder came back, the customer was scored again, in that version and the next. An independent review showed this on real processes. With true clocks the customer stayed erased.

**Cause.** `log/rivals.rs` ranked a journal's entries against the log's by their times of acceptance, on the ground that those never fall within one history. But they do fall across a restore, which makes the log forget the
latest time. The erasure stood at the later position and had the earlier time.

**Fix.** Unless a fork shows, an entry of the log that stands where it was first accepted is newer than every lacking entry at an earlier position, whatever the clocks say.

**Test.** `clocks::a_row_from_a_clock_that_was_ahead_undoes_nothing_that_came_after_the_restore` in `updates`, with one restore and with two.

**What failed.** Trusting only the entries that no journal had put back mended one restore, and not two.

**What is left (U39).** Clocks still decide once a journal has moved an entry, between two forks that were both lost, and if the journal knows too little to see a fork.
In random histories with many restores and a leap before one append in five, the fix took the failures from
14 of 500 to 3 when gateways had seen every position, and only from 13 of 1,000 to 11 when they seldom had. Each of those 11 had at least three restores. Without leaps, 3,000 histories ended as they had before the fix.
`clocks::a_row_from_a_clock_that_was_ahead_undoes_nothing_after_two_restores_and_a_fork` is expected to fail. Two forks that know nothing of each other can only be ordered by clocks. The other cases could be decided if each entry
recorded which positions its embedder knew to be lost, which has not been tried.

**Cost.** None.
