# X88. Restarting embedders in turn makes a fresh update overdue

**Found** by a tester, a model, in 7.0.0. With no coordinator, payroll's embedders restarted one after the other. Payroll was missing for an updated customer within seconds, and not after 60.

**Cause.** An embedder knows a batch's age only if it saw the batch arrive, and `Index::waited` counts any other as overdue.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `tests::ages::a_fresh_change_is_still_fresh_once_both_embedders_have_restarted_in_turn`, in `updates`.
