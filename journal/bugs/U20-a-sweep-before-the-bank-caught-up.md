# U20. A sweep could take an added customer for a stranger

Found by the review of 1.0.0.

**How it showed.** A review read it in the code. Since [N5](N5-the-sweep-forgets-too-soon.md), it needed a row that had waited for nearly 30 days when its customer was added.

**Cause.** Just after the updates are collected anew, a version has no additions yet. A member's embedder took that empty list for the whole, so a sweep could drop the row as overdue.

**Fix.** The coordinator's question says whether the bank is behind in the version, and no sweep begins while it is.

**Tests.** `members_are_told_that_additions_may_be_missing_until_the_bank_has_caught_up_again` in `commit`, and `no_sweep_trusts_the_roster_changes_of_a_version_in_which_the_bank_is_behind` in `member`.

**Cost.** The question has a new field, and sweeps wait for the bank.

**Heirs.** Members are no longer told that the bank is behind. A row that seems overdue is only listed, and goes if it still seems so when that version expires. `a_row_that_has_waited_long_outlasts_a_tidying_that_has_not_heard_of_its_customers_addition` shows that. [One moment is not covered](6-K20-bugs-that-had-lost-their-tests.md#what-is-left).
