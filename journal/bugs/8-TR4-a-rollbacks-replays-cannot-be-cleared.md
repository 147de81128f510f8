# TR4. `clear-alerts` made the replays that a rollback shows last

A tester, a model, found it before 8.0.0 was released. It came with the fix of X62.

**Trigger.** A table shows ten customers as risky. The member puts its earlier table back, and the bank rolls back, so the ten have a `replay`. `clear-alerts` names them. It warned that nothing was cleared, and its own run raised ten standing replays.

**Cause.** What a rollback showed was no fact, and a clearing knows only facts.

**Fix.** The watch writes a `Shown` fact when a rollback serves an alert that nothing has raised, and another when it stops. `Memory::clear` accepts that view if it was shown when the clearing was ordered, and still is. A flood that the rollback hides is not shown, so it is not cleared. Reading the rollback's seals in the clearing's run was rejected, since that would be a second copy of the watch's rules.

**Cost.** 25 bytes in an entry for each such alert, and as many when it ends.

**Tests.** In `alerts::old_rows`: `the_replays_that_a_rollback_shows_can_be_cleared` and `a_clearing_accepts_no_view_that_a_rollback_has_stopped_showing`. On real processes, `intake::alert_repairs::one_clearing_ends_the_replays_that_a_rollback_shows_for_the_customers_that_it_names`.
