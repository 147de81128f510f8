# TR4. `clear-alerts` makes the replays that a rollback shows last (open)

A tester, a model, found it before 8.0.0 was released. It came with the fix of X62.

**Trigger.** A table shows ten customers as risky. The member puts its earlier table back, and the bank rolls back, so the ten have a `replay`. `clear-alerts` names them. It exits with 0 and warns that nothing was cleared, and its own run raises ten standing replays. A second `clear-alerts` ends them.

**Cause.** What `Watch::is_an_old_leap` shows is no fact, and `Attempt::as_seen` and `Memory::clear` know only facts.

**What to do.** If the clearing was ordered under a rollback, read that version's sealed views. For each chosen customer whose old leap was shown, raise the `replay` at that view in both the history and the one that the operator has seen, and then clear as usual. That accepts only the view that was served. It must skip a member whose flood the rollback hid.

**Test.** `alerts::open_bugs::the_replays_that_a_rollback_shows_can_be_cleared` is expected to panic. It takes the coordinator's steps by hand, so a fix there must be made in it too.
