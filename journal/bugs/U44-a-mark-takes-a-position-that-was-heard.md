# U44. After two restores, a wrong clock can order two changes although a gateway heard of the first

Found by a developer, in one of about 5,000 random histories of the log with wrong clocks. It is open.

**How it shows.** One embedder takes a row while its clock is ahead, and a gateway hears of it. The store is put back, and the other embedder takes a newer row for that customer. After a second restore, the older row stands.

**Cause.** The second embedder puts back what its own journal has before any gateway has told it how far the log had come. The mark that says so takes the first row's position. So the embedder never finds that position lost,
its version vector ([U39](U39-clocks-ordered-a-journals-entries.md)) does not cover it, and the dates decide.

**What is left to try.** An embedder could count every position that a gateway has heard of as older than what it takes next. That is sound only if none of those is given to a submission afterwards.

**Test.** `u44_no_clock_matters_although_a_journals_mark_takes_a_position_that_a_gateway_has_heard_of`, in `updates`, is expected to fail.
