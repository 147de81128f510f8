# U44. After two restores, a wrong clock could order two changes although a gateway heard of the first

Found by a developer, in one of about 5,000 random histories of the log with wrong clocks.

**How it showed.** One embedder takes a row while its clock is ahead, and a gateway hears of it. The store is put back, and the other embedder takes a newer row for that customer. After a second restore, the older row stands.

**Cause.** The second embedder puts back what its own journal has before any gateway has told it how far the log had come. The mark that says so takes the first row's position. So the embedder never finds that position lost,
its version vector ([U39](U39-clocks-ordered-a-journals-entries.md)) does not cover it, and the dates decide.

**Fix.** The mark now waits until the embedder has been told how far the log had come ([U47](U47-a-journals-mark-hid-a-loss.md)), so the first row's position is found lost.
An entry that a journal appends again cannot wait so, and can take such a position too. So an embedder counts every position that a gateway has heard of, up to the last such entry, as older than what it takes next.
That rests on what the version vectors already assume: no submission gets a position that a gateway has heard of.

**Tests.** In `clocks` in `updates`, `no_clock_matters_although_a_journal_recovers_before_a_gateway_has_told_it_anything` and `no_clock_matters_although_a_moved_entry_takes_a_position_that_a_gateway_has_heard_of`.

**Cost.** None beyond that of U47.

**Heirs.** `a_journal_that_recovers_before_it_has_heard_of_a_later_row_hides_neither_its_loss_nor_its_order` is this history.
