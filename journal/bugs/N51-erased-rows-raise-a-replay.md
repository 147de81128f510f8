# N51. A returned customer gets a `replay` from the rows that were erased

Found by an independent tester of the fixes of N47 to N50, which caused it. **It is open, and no fix has been tried.**

**How it shows.** Payroll sends a risky row and then a safe one. The bank's store is put back, or payroll misses a rollback. The bank erases the customer and adds them again. They are referred with a `replay`, even after a refresh, while a new customer with the same rows is certified.

**Cause.** The peaks that are recalled from a coordinator's disk, or from a replaced version, go by the customer's key, and no erasure ends them.

**The fix to try.** Pass over a peak if the customer's latest erasure is later in the bank's log than the place that the peak belongs to. The earlier fixes stay, since those bugs turned referrals into approvals.

**Test.** `n51_erased_rows_raise_a_replay`, in `known_issues`, is expected to fail.
