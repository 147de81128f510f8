# E6. The bank's `__deleted` after an erasure kept the ID for good

**Found by** a tester (a model) of updates.

**How it showed.** After 128 days and 16 versions, the ID was still in the bank's log in the clear.

**Cause.** The withdrawal was a good row that no table ever spoke for, so it was neither dropped nor made to wait.

**Fix.** It waits 30 days like any row that follows an erasure, and then leaves only its head. Reading the code showed that it also made each run keep the erased customer's row, if the bank's table still had one, and that this row could have added them again. At the bank only a return now does that.

**Test.** `the_banks_withdrawal_of_an_erased_customer_loses_their_id_and_is_no_return`.

**Cost.** None.
