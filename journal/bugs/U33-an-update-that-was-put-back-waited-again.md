# U33. An overdue update that a journal put back was given a second minute to wait

**How it showed.** Found by an independent tester of the fix of [U30](U30-a-wait-was-counted-from-the-first-sighting.md), with the witness's seed 373001. With no coordinator, a member's store was put back to before an overdue update, and its embedders restarted.
The customer went from `degraded` to `certified` on the replaced row for a lease. After an erasure they went from `refused` to `certified`.

**Cause.** An entry that the store had lost was dated by its return.

**Fix.** The log notes the last position that was ever lost, put back or appended again. An embedder reports every update up to there as overdue, to any gateway that lacks it. The entry's own date would have been closer, but it comes from a wall clock.

**Test.** `an_overdue_update_that_a_journal_puts_back_is_still_overdue`, in `intake/backlogs.rs`.

**Cost.** After such a restore the member is missing until the gateway has those updates or has listed them, even if they are only seconds old.
