# X15. A failed export after a halted night discarded the day's updates

**Found by** a tester (a model), in 7.0.0. The run only warned.

**Cause.** Only a signed version's bytes halted a run. A table that halted its own run was not remembered at all.

**Fix.** [One rule](../one-rule-for-unchanged-tables.md). Any reading counts, and a table that halts the run leaves one. The warning and the search of the signed versions are gone.

**Tests.** `a_table_that_lacks_a_later_row_halts_although_no_version_was_signed_with_it` and `a_table_that_halted_its_own_run_may_state_only_the_updates_that_had_come_by_then`.

**Cost.** A run may meet a new file before its position is written. If rows in that file have also changed since their updates, the next run halts until the member exports again.
