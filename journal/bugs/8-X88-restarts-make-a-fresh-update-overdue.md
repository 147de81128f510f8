# X88. Restarting embedders in turn made a fresh update overdue

**Found** by a tester, a model, in 7.0.0. With no coordinator, payroll's embedders restarted one after the other. Payroll was missing for an updated customer within seconds, and not after 60.

**Cause.** An embedder knew a batch's age only if it saw the batch arrive.

**Fix.** A batch above the position that a look had reached came after that look began. Each embedder writes its last two minutes of looks to its disk every second, timed by the machine's uptime (`embedder/last_looks.rs`). Its successor dates by them all that it finds, even what came while it was down. An age can come out too high, and never too low. The audit's exception for restarts is gone.

| option | why not |
|---|---|
| A stamp on each batch in the journal | It misses the batches that a peer took meanwhile. |
| Ask a peer | It fails a member with one embedder, or whose embedders die together. |
| The batch's position, which is a date | [A wrong clock would have an erased customer scored](../an-erasure-of-unknown-age.md), and clocks are most often wrong just after a boot. |

**What is left.** After a reboot, or on an empty disk, an embedder still takes what it finds for overdue. If every machine has lost power, only a wall clock could say for how long. So the audit will again report an erased customer who is refused early after such a fault.

**Cost.** One unsynced write of a few kilobytes a second. A restart adds up to the time between two looks to an age, plus a second: that is a quarter of the limit for an idle embedder on a bucket.

**Tests.** `tests::ages` in `updates`, and `intake::backlogs::a_waiting_update_keeps_its_age_when_its_embedder_is_killed_and_started_again`.

An older test, `an_embedder_that_starts_does_not_take_the_date_of_a_waiting_update_for_its_age`, required the bug. It now removes the embedder's notes of ages first, so that only the date is left, and asserts the same.
