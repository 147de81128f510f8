# UO1. A sound store's backup saved the patch of an abandoned history

A tester, a model, found it. The fix for X6 had caused it.

**Trigger.** Payroll's newest snapshot had version 2 and the bank's version 1, so all restored version 1, as the runbook says. The next night made another version 2. Each backup into the same folder then failed, and saved the former patch of version 1's table in place of the store's. After a restore, `reasons --version 1` failed.

**Cause.** A patch counted as written once, but it names the next table, which differs between the two histories.

**Fix.** A snapshot is of an abandoned history if the store has given one of its versions to another manifest. The store is not held to such a snapshot. The number may also have been skipped, so a patch that leans on another table which the store has is no longer disputed either. A dispute is now reported before the objects that its wrong copy names.

**Cost.** Nothing says that the abandoned history's updates and decisions are left out. They stay in their own snapshots.

**Tests.** `a_history_that_every_member_has_gone_back_on_is_neither_missed_nor_restored`, and `a_table_may_be_patched_again_against_another_that_the_store_has`.
