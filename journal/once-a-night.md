# Once a night

**Problem.** A schedule must give one run a night, though the leader can die between any two writes, and nothing else here trusts a wall clock.

| option | fails when |
|---|---|
| cron, calling `tribunal train` | its machine is down, or there are two. And `train` attaches to an active refresh, so that night never trains. |
| the leader writes an order, then marks the night | it dies between the two. Orders are also another key, which operators overwrite. |
| the latest night done, in the record | the clock leaps a year ahead and comes back: a year of silence. |
| that, ignoring a mark in the future | two coordinators' clocks differ: each failover runs again. |
| **the last 64 nights done, in the record, written with the run** | see below. |

These were reasoned out, not measured. The leader looks at the schedule only when no run is active or ordered, and only just after the ledger has
answered. Otherwise a night claimed during an outage would begin late, and be followed at once by the current one.

A night that is earlier than every one remembered is marked without a run. That one rule covers a new schedule, which should not train at noon, and a clock that went far back.

**What is left.** A clock that leaps ahead spends that night early, and if the real one comes within 64 nights, it is skipped. A clock that goes back to a night
that was missed gives it its run. Neither gives one night two.

**Checked** on real processes (`training/nights.rs`), with the coordinators' date moved by a preloaded library: a leader killed and wiped as the run begins, a night during a
refresh, a ledger down over two nights, a leap of 295 days and back, and a leader frozen as a night begins. Five nights gave five runs.

That test passed, but slowly, which showed a bug elsewhere. A folder store judged the age of empty drafts by its process's clock, so one that was ahead of the file system's
swept away other writers' new drafts, and the six runs took 17 terms. It now goes by the file system's clock, and they take six.
