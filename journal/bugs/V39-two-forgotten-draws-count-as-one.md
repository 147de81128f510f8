# V39. The draws of two forgotten histories are counted as one

Found by an independent tester, who attacked the fix of [V30](V30-a-note-that-is-heard-late.md). It is older than that fix. **It is open, and no fix has been tried.**

**How it showed.** Before its first version, the bank exported labels while only the insurer and payroll were up. Its site was put back, and it exported while only the retailer and telecom were up. It was put back again, and trained with everyone.
Three independent draws had left the bank, and `status` counted two. With every member up at each export, it counted three.

**Cause.** `Record::reconcile_draws` takes the largest account among the forgotten notes. That is right for the notes of one history, where the later includes the earlier, but not for two histories that never heard of each other.

**The fix to try.** Name each draw in the note, and count the union. That changes what the members store. Adding up the notes as they are would count one history several times, and telling histories apart by equal serials would miss those of different lengths.

**Test.** `the_draws_of_two_forgotten_histories_are_both_counted`, in `commit/src/record/draws.rs`, is expected to fail.
