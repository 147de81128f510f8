# D53. After a rollback to a version from 2.0.0, newer bare numbers were read as seconds

Found by a developer, in what the fix of [D42](D42-an-upgrade-unread-acknowledged-seconds.md) had left.

**How it showed.** Release 2.0.0 fitted bins to durations. After the upgrade the column became bare numbers, in any unit, and updates were acknowledged so. The earlier bins, which a rollback brings back, read those rows as seconds.

**Cause.** Those bins spared every row in the log, and not only the rows that 2.0.0 had acknowledged.

**Fix.** Logged rows now have a mark in their Arrow metadata, and only rows without it are spared. For the others the member counts as missing, as for any update that a version cannot read.

**What no fix removes.** Rows that 2.0.0 logged name no unit, so a number that was meant as seconds has the same bytes as one that was not. That release served both as seconds, and its bins go on doing so. To refuse both would be D42 again. The README lists this among the limits.

**Test.** `misreadings::bins_of_an_earlier_release_still_read_the_seconds_that_it_acknowledged`, in `data`, has a new assertion, which was seen to fail without the fix. It now strips the mark to make the rows of 2.0.0, and asserts of those what it did before.

**Cost.** Under 100 bytes for each entry in a member's log.
