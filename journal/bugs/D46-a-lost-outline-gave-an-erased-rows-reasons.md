# D46. Once a version's outline was lost, reasons and notices cited an erased row

**How it showed.** Found by an independent tester. Under version 1 a customer was erased, added again, and scored with no record at the telecom. After a refresh, the bank's store was put back to its backup of version 1.
While that version was kept, `export slopes --revision` refused. Afterwards it only warned, and `reasons` and `notice write` cited the erased row.

**Cause.** The store had the only copy of the outline, and a version without one was taken to have had no updates.

**Fix.** The coordinators copy outlines to their disks, as they do charters and heads, and put back any that the store lacks. So that decision is explained as before.
If there is no outline even so, nothing is assumed in its place. `export slopes` refuses unless it is given a `--position` and no revision above 0, and `reasons --dir` refuses.
`notice write` refuses unless the bank had sent no update by the time of the decision, since only then can nobody have returned.

Slopes for a position alone are still given, with a warning, since they are right for every customer whom the version did not add, and a member could otherwise give no reasons at all. They describe the rows from before any return, which is the known issue [R62](R62-slopes-without-a-revision-only-warned.md).

**Test.** `intake::memory::an_outline_that_the_store_loses_is_put_back_and_none_is_made_up`, seen to fail before.

**Cost.** A coordinator's disk holds up to 64 outlines, with the hashes of the added customers' IDs. If every copy of an outline is lost, or an earlier release dropped the version without filing one,
`notice write` refuses that version's decisions for all customers, unless the bank had sent no update.

**Versions that 2.0.0 dropped.** That release filed no outlines, and deleted a version's entries when it dropped the version. Nothing else said whom the version had added, or when a customer had returned, so no later release can work that out.
Such a version is treated as one whose outline is lost, which the test above covers, and `reasons` does not know its added customers, as under 2.0.0 itself. The README lists this among the limits.

**Heirs.** `r62_no_erased_row_is_cited_whatever_the_bank_has_lost_of_a_versions_updates` loses the outline of a version that is no longer kept, with a return in it.
