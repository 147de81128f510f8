# V39. The draws of two forgotten histories were counted as one

Found by an independent tester, who attacked the fix of [V30](V30-a-note-that-is-heard-late.md). It is older than that fix.

**How it showed.** Before its first version, the bank exported labels while only the insurer and payroll were up. Its site was put back, and it exported while only the retailer and telecom were up. It was put back again, and trained with everyone.
Three independent draws had left the bank, and `status` counted two. With every member up at each export, it counted three.

**Cause.** `Record::reconcile_draws` took the largest account among the forgotten notes. That is right for the notes of one history, where the later includes the earlier, but not for two histories that never heard of each other.

**It is no limit.** The members that return hold both notes, so the bank has the evidence. It lacked only a way to tell a note that includes another from one that does not.

**Fix.** Each note says which notes its account covers: all below some serial, and up to 128 others by the start of their digests. Of the forgotten notes, those that no other covers are added up, and the draws that have been in use since go on top.
The record keeps those notes until it has heard every member, so it does not matter whether they are heard together. Privacy losses add up at worst, so the sum is never too low.

Naming the draws, and counting their union, would not have done. Two histories that share a draw still toss their own coins for the customers who came after they parted.

**Tests.** `the_draws_of_two_forgotten_histories_are_both_counted` and the one after it, in `commit/src/record/draws.rs`. The first was an expected failure.

**Cost.** What two forgotten histories had spent before they parted is counted twice, which is the safe side. A note grows by up to 2,700 bytes, and has a new field.
