# U36. A row from a clock that was ahead undid a later erasure

Found by an independent review of the fix of [R7](R7-restore-loses-updates.md).

**How it showed.** One of the bank's embedders took a row while its clock was an hour ahead, and then stopped. The bank's store was put back, and the other embedder took that customer's erasure, which `erase` confirmed.
When the first embedder came back, the customer was scored again, in that version and the next. An independent review showed this on real processes. With true clocks the customer stayed erased.

**Cause.** `log/rivals.rs` ranked a journal's entries against the log's by their times of acceptance, on the ground that those never fall within one history. But they do fall across a restore, which makes the log forget the
latest time. The erasure stood at the later position and had the earlier time.

**Fix.** Unless a fork shows, an entry of the log that stands where it was first accepted was made newer than every lacking entry at an earlier position, whatever the clocks say.
The fix of [U39](U39-clocks-ordered-a-journals-entries.md) has since replaced that rule.

**Test.** `clocks::a_row_from_a_clock_that_was_ahead_undoes_nothing_that_came_after_the_restore` in `updates`, with one restore and with two.

**What failed.** Trusting only the entries that no journal had put back mended one restore, and not two.

The rule itself left clocks to decide once a journal had moved an entry. In random histories with many restores and leaps, it took the failures from 14 of 500 to 3 when gateways had seen every position. Those became U39.

**Cost.** None.

**Heirs.** `no_row_from_another_branch_undoes_an_erasure_whatever_the_clocks_say` is this history, with one restore and with two.
