# An overdue withdrawal of the bank's was answered as `degraded`

**Trigger.** No coordinator collects the bank's `__deleted` row. Once it was overdue, the customer was scored without the bank, where they should be unknown.

**Cause.** An embedder's backlog listed only erasures as `erased`, and the bank's withdrawals among the changed rows.

**Fix.** It lists every row that makes its customer unknown, so those applications are refused. Another member's withdrawal still only makes that member missing.

**Cost.** None.

**Test.** `an_overdue_withdrawal_is_refused_like_an_erasure_only_if_it_is_the_banks`.
