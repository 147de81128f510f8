# A33. A customer who was added while a candidate waited leapt with no `replay`

**Found by** a tester (a model) of the core.

**How it showed.** A candidate sealed ten customers with good rows from payroll. While it waited, the bank added them by update, and payroll's old, risky rows were served. After the switch none had a `replay`, and all were certified approvals.

**Cause.** The peaks came after the candidate's history was made. Such peaks crossed a switch only with an update, and payroll had answered from its table.

**Fix.** When the bank's row for such a customer reaches the new version, or a member answers for them while that rolls out, every member's sealed row takes its peak over. It is then judged as an update would be. A row that already has a `replay`, whose alert has ended, or that its table left out stays as it is.

**Test.** `a_seal_leaps_from_the_row_of_a_customer_who_was_added_while_it_waited`, seen to fail without the fix.

**Cost.** An entry's peaks have one more field. While a version rolls out, each of the bank's changed rows takes a look-up for every member.

**The rest.** A tester (a model) of the fixes refreshed once more, and then rolled back to that version. All ten alerts were gone until the next run. The rollback was owed their peaks, but gave them only to rows that were sent. Now a member that has caught up has its sealed rows judged too. See [the rule](../what-the-alerts-remember.md). The same test now ends with that rollback, and was seen to fail there.
