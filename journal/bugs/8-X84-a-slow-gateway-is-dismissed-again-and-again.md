# X84. A gateway on a slow line is dismissed again and again

**Found** by a tester, a model, in 7.0.0. While rows flowed, a gateway whose calls to the ledger took 1.6 s refused nearly every application. 6.0.0 answered them all.

**Cause.** `Rollout::overdue` allows only for the leader's own line, and starts afresh with each key.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `slow_lines::a_gateway_that_keeps_renewing_over_a_slow_line_is_not_dismissed_again_and_again`, on the pure machine in `commit`. On real processes, a busy machine slows the leader's line too, which hides the bug.
