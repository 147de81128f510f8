# G17. Both clients let a refused batch replace one that was mostly answered

Read from the code by one independent tester, and shown on real processes by another.

**How it showed.** One of 500 customers was refused, so the client asked the other gateway too, which had no version. The caller got 500 refusals, and the log had 499 decisions that nobody had seen.

**Cause.** The last reply stood, whatever it said.

**Fix.** The reply that settles the most customers stands, and among equals the last. Replies are not merged, so one request's answers still come from one gateway.

**Tests.** `a_batch_that_was_mostly_answered_does_not_give_way_to_one_that_was_refused`, in `load`, and its like in the Python client's `test_restraint.py`. Both were seen to fail without the fix.

**Cost.** None.
