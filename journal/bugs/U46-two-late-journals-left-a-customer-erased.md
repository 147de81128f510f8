# U46. Two late journals leave a returned customer erased

Found by an independent tester of the fix of U42, which caused it. **It is open.**

**How it showed.** One journal had a customer's erasure, and another their return. The store was put back while both were away, and a repair and a training followed. When both had come back, the customer was unknown until a refresh, although nothing stayed lost.

**Cause.** A version acts on an erasure that is put back below its start, but not on a return.

**Why U42's fix stays.** Without it an erased customer is certified, and with it a returned one is refused.

**The fix to try.** Append such a return again at the head of the log.

**Test.** `u46_two_late_journals_leave_a_customer_erased`, in `known_issues`, is expected to fail.
