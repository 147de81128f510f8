# F31. A candidate's book listed a withdrawn customer whom no served version knew

**Found by** a developer (a model), while fixing [F18](6-F18-withdrawn-customers-were-listed.md).

**How it showed.** The bank withdrew a customer who was new in the candidate's table. The book scored them, and once the candidate was served they were unknown.

**Cause.** The book learned of withdrawals from the served version's entries, which have only its own customers.

**Fix.** It reads them from the bank's log, which it read for the erasures already.

**Test.** `a_candidates_book_lacks_a_withdrawn_customer_whom_no_served_version_knew`, seen to fail without the fix.

**Cost.** One pass over the log's index.
