# R19. After a restore, the first reply from outside the bank ended the wait for the others

Found by an independent tester of the fix of [R15](R15-the-banks-own-embedders-were-word-enough.md). **It is only partly fixed.**

**How it showed.** One of payroll's embedders was down during an erasure. The bank's site was put back, and was up 8 s before its line. That embedder was reached first, a new row took the erasure's position, and the customer was certified.
No loss was reported. With the whole line back at once, it happened in one run of four.

**Cause.** A gateway counted its wait for the members from the first reply, which the bank's own embedders had given long before.

**Fix.** It counts from the moment at which a second member is heard.

**Test.** The story `the_first_reply_over_a_late_line_does_not_end_the_wait_for_the_others`.

**What is left.** If only stale embedders can be reached for over 5 s, the erasure is still lost. `one_member_beside_the_bank_is_never_word_enough` shows that, and is expected to fail.
The fix to try is to keep the intake shut until all members but one have replied, since nothing can be scored before that.

**Cost.** After such a start, the bank's intake opens up to 5 s later while members are away.
