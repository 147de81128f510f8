# X84. A gateway on a slow line was dismissed again and again

**Found** by a tester, a model, in 7.0.0. While rows flowed, a gateway whose calls to the ledger took 1.6 s refused nearly every application. 6.0.0 answered them all.

**Cause.** `Rollout::overdue` allowed only for the leader's own line, and started afresh with each key.

**Fix.** A gateway asks for its own patience, through the mirrors: four times its last call to the ledger, and at least 1.5 s, which doubles with each dismissal. The most is 12 s. One that no mirror hears gets 1.5 s as before. In the case it was never dismissed, and refused none of 200 applications.

**Cost.** Updates wait for a slow gateway, as in 6.0.0. A gateway that runs, and loses the ledger within five minutes of a dismissal, holds them up for 3 s, then 6 s, then 12 s.

**What still passes.** A line that turns slow at a stroke cannot be told from a cut one until a call has come back, so it may cost one dismissal.

**Tests.** `slow_lines` in `commit`. On real processes, a busy machine slows the leader's line too, which hides the bug.
