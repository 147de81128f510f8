# TR5. A rollback and a refresh undo a clearing (open)

A tester, a model, found it before 8.0.0 was released. 7.0.0 has it too.

**Trigger.** An update makes ten customers risky, the next table makes them safe, and the bank clears the replays. Run `rollback --to 1` and then `refresh`. All ten replays stand again, though the member has sent nothing. None does if the risky row was in a table.

**Cause, from reading.** The rollback is sent the old update again, and `Memory::apply` lets that `Seen` raise the peak.

**What to do.** Let no row raise a peak if the checkpoint already accounts for its place in the log. `is_latest` will not do as the test, since a new row's fact is first applied before that is filled in. So `Watch::weigh` must mark the fact. Add this order of steps to `alert_schedules`. Until then, clear the alerts again.

**Test.** `alerts::open_bugs::a_rollback_and_a_refresh_undo_no_clearing` is expected to panic.
