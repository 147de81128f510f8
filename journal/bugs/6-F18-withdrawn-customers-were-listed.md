# A candidate's book and `export customers` listed a customer whom the bank had withdrawn (F18)

**Found by** a tester (a model) of a lender's work.

**How it showed.** After the bank's `__deleted`, gateways called the customer unknown, and both lists still had them.

**Cause.** A withdrawal keeps the customer's place, and the operator's replay followed only changes of place.

**Fix.** It follows the bank's withdrawals too, by the gateways' own test, `Change::is_withdrawal`.

**Test.** `a_customer_whom_the_bank_has_withdrawn_is_not_listed_until_it_sends_their_row_again`.

**Cost.** `export customers` reads the version's updates once the bank has sent any. A candidate's book now [goes by the bank's log](6-F31-a-book-listed-a-customer-whom-no-version-knew.md).

**A regression.** A tester (a model) of the fixes found that the book then left out a customer whom the candidate's table had again after the withdrawal. A withdrawal now counts only if it was collected after the position that the table contains. The same test checks that.
