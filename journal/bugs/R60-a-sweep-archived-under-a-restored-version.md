# R60. After a restore of the bank's site, members archived rows under an old version, and `reasons` cited other ones

Found by an independent tester on real processes.

**How it showed.** A customer was scored under version 2 on payroll's update, which another replaced later. The ledger and the bank's store were put back to version 1. After the repair, `reasons` explained that decision by the table's row, with no warning.

**Cause.** While the restored ledger named version 1, payroll swept its log and archived the replaced row under that number. That says that no later version used the row, so `reasons` passed over it, and it would have expired too early.

**Fix.** A sweep archives under the newest version that the embedder or its store remembers as served, if that is later than the active one. It never goes beyond the highest that the member has signed, so the bank cannot make rows last for ever.

**What would not do.** The highest signed version alone may be one that is still rolling out, and never has the erased rows that the sweep drops. Not to sweep at all would hold up that roll-out, and bring back [U105](U105-an-erased-row-outranked-the-table-after-a-return.md).

**Test.** `a_sweep_under_a_restored_ledger_keeps_the_rows_that_later_versions_were_served_on`, in `serving/floors.rs`, was seen to fail without the fix.

**Cost.** Each sweep lists two more folders. Rows that an earlier build has archived under too low a number stay there.

**Heirs.** The same test is now `a_member_under_a_restored_ledger_keeps_the_rows_that_later_versions_were_served_on`.
