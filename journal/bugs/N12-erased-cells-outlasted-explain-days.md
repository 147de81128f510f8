# N12. An erased customer's cells outlasted `explain_days`

Found by the review of 1.0.0.

**How it showed.** With 24 versions in one day and `explain_days = 1`, a member still printed an erased customer's cell after the run of two days later (`erased_rows_outlast_explain_days.py`).

**Cause.** The archive let at most two versions expire at a time, as a guard against a clock that leaps.

**Fix.** Expiry now needs two clocks, as [V8](V8-one-wrong-clock-deleted-tables.md) describes, so the guard can be wider. One tidying forgets all the due versions that were retired within two days of the oldest.

**Test.** `all_of_a_days_versions_expire_together_and_two_wrong_clocks_cost_only_the_oldest_days`, which was seen to fail with the old limit.

**Attacked.** An independent review only read the fix. If a backlog is due, as after `explain_days` is lowered, each run still clears only two days of it.

**Attacked again.** A later review used real processes, with `explain_days = 1`, and stamped four versions while one side's clock was 300 days out. With the clocks set and two days gone, one run removed them all.

**Cost.** That of V8.
