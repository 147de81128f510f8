# V8. One trainer's wrong clock deleted the tables that reasons need

Found by the review of 1.0.0.

This also covers N12.

**How it showed.** A standby trainer's clock was 100 days ahead, and versions that had been retired seconds earlier lost their reasons for good. The
case is `clock_jump_deletes_tables_that_reasons_need.py`. The guard against that, two versions at a time, in turn kept an erased customer's cells
beyond `explain_days` when a day had many versions (N12, `erased_rows_outlast_explain_days.py`).

**Cause.** The archive trusted one wall clock.

**Fix.** The coordinator sends its time when it retires runs. A version is stamped by the later of the two clocks and aged by the earlier. A stamp
that both put more than a day ahead is written again. A trainer warns while the two are over a day apart, since tables are then kept too long.

One tidying now forgets all the due versions that were retired within two days of the oldest. That limit matters only if both clocks leap together.
It counts for each tidying and not for each run, so two wrong clocks still cost more the longer they stay wrong.

**Tests.** `no_one_wrong_clock_shortens_a_versions_days_or_lengthens_them_once_it_is_set` and
`all_of_a_days_versions_expire_together_and_two_wrong_clocks_cost_only_the_oldest_days`. The older test of a version's days pinned the limit of two
versions. It now expects all that are due to go at once, and its clock that goes back is the member's alone.

**Attacked.** An independent review read what a dishonest bank can do with the new field. It can keep tables longer, as it could before, but cannot cut their days short.
If a backlog is due, as after `explain_days` is lowered, each run still clears only two days of it. Nothing was run on real nodes. Both new tests were seen to fail with one clock and the old limit.

**Attacked again.** A later review used libfaketime on real processes. One member's trainers, and then the coordinators, ran 300 days ahead and 300 days behind, and no version lost its reasons. Nor did one in 45 rounds of updates and refreshes,
in each of which a few nodes' dates leapt by up to 200 days.

**Cost.** `RetireRequest` has a new field. Without it, a member goes by its own clock.
