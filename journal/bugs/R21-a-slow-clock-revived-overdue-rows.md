# R21. An embedder that restarted with a slow clock made overdue updates look fresh

**How it showed.** Found by an independent tester. With no coordinator, an update and an erasure had become overdue. One embedder of each member restarted with its date five minutes behind.
For another lease, the replaced row and the erased customer were both certified.

**Cause.** An embedder dated the entries that it found at its start by wall clocks, and one embedder's word makes its member present. [U30](U30-a-wait-was-counted-from-the-first-sighting.md) and [U33](U33-an-update-that-was-put-back-waited-again.md) were the same bug with other triggers.

**Fix.** An embedder reports every update that it found at its start as overdue, to any gateway that lacks it.

**Test.** `an_embedder_that_starts_does_not_take_the_date_of_a_waiting_update_for_its_age`, in `intake/backlogs.rs`.

**Cost.** If all of a member's embedders have restarted since an update that is still waiting, the member is missing until the gateway has applied or listed it, even if it is only seconds old.

**Attacked.** It held against an independent tester's slow clocks, frozen embedders and rolling restarts under a feed.
