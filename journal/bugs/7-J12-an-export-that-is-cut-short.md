# J12. An export that was cut short was published

**Trigger.** A CSV file ended after 70% of its rows. The run warned and published, and customers whom that member would have had referred were approved.

**Cause.** A loss halted a run only above a third, and no setting could change that.

**Fix.** Loss halts above `max_loss`, a tenth by default, of the member's own file. Customers whom its log has withdrawn are not lost. A trainer tells the bank when its file has shrunk and passed, so that the bank's count of its records does not overrule that. See [the four tests](../four-tests-of-broken-data.md).

**Cost.** A member that loses over a tenth of its rows, or of a column's values, in a night now needs `max_loss`. Its log is read once more on such a night.

**Test.** `a_file_may_lose_a_tenth_of_its_rows_or_what_its_description_says`, `withdrawals_excuse_their_own_customers_and_no_others` and `broken_data::rows_may_go_by_the_members_own_withdrawals_or_within_its_max_loss`.
