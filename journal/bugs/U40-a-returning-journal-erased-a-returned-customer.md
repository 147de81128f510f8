# U40. A journal that returned late erased a customer whom the bank had added again

Found by an independent tester who attacked the fix of [U39](U39-clocks-ordered-a-journals-entries.md).

**How it showed.** The bank's store lost an erasure while the only journal was away, and the operator repeated it in a repair. The bank added the customer again, and five versions later the journal came back and erased them.

**Cause.** The sweep drops an erasure and the return that follows it once every kept table contains both. Nothing was then left to outrank the journal's erasure.

**Fix.** The sweep keeps an erasure that a repair has handed in, and the row that added that customer again.

**What is left.** If the repair left the erasure out, and tables have taken the place of the later rows, the journal's erasure still stands until the bank adds them again. The log never knew of that erasure, so the sweep cannot tell their return from any other row. A test in `updates/src/tests/known_issues.rs` shows it, and is expected to fail.

**Test.** `a_journal_that_comes_back_late_does_not_erase_a_customer_who_has_returned_since_the_repair` and `a_journal_that_comes_back_late_does_not_erase_a_customer_who_has_returned_twice`, in `updates`.

**Cost.** One row stays in the bank's log for each such customer, until they are erased.
