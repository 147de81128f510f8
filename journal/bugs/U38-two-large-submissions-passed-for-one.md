# U38. After a leap of the clock, two large submissions passed for one

**How it showed.** An independent review showed it in a test of the log. An embedder's clock had once been ahead. One embedder took 8,193 erasures, the store was put back, and the other took as many at the same positions.
When the first came back, it put back one erasure, and lost 8,192 in silence.

**Cause.** An entry's stamp is made of its time and its submission's ID, and only the last entry of a submission has the ID. The log's time never falls, so after a leap it stands still until the clocks have caught up.
The other entries of the two submissions then had the same stamps.

**Fix.** If the log has another entry in the place of a submission's last, the journal takes all of that submission's entries to be lacking.

**Test.** `clocks::two_large_submissions_are_told_apart_while_the_logs_time_stands_still` in `updates`.

**Cost.** None.
