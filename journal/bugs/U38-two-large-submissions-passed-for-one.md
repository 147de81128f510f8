# U38. After a leap of the clock, two large submissions passed for one

Found by an independent review of the fix of [R7](R7-restore-loses-updates.md).

**How it showed.** An independent review showed it in a test of the log. An embedder's clock had once been ahead. One embedder took 8,193 erasures, the store was put back, and the other took as many at the same positions.
When the first came back, it put back one erasure, and lost 8,192 in silence.

**Cause.** An entry's stamp was made of its time and its submission's ID, and only the last entry of a submission has the ID. The log's time never fell, so after a leap it stood still until the clocks had caught up.
The other entries of the two submissions then had the same stamps.

**Fix.** A stamp also holds the random number of the process that accepted the entry ([U39](U39-clocks-ordered-a-journals-entries.md)). That replaced a first fix, which judged all of a submission's entries by its last.

**Test.** `clocks::two_large_submissions_are_told_apart_although_they_have_one_time` in `updates`.

**Cost.** None.

**Heirs.** Nothing is told apart by its time now. `what_two_embedders_acknowledge_on_either_side_of_a_restore_is_all_served` has two large submissions and a clock that stands still.
