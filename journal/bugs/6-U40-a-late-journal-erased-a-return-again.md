# U40 again. A late journal erased a customer whom the bank had added since the repair

**Found by** a developer (a model) who wrote [U40's](U40-a-returning-journal-erased-a-returned-customer.md) lost test again.

**How it showed.** An erasure reached no member, and the bank's store lost it while its journal was away. The operator repaired with `--erase`, and the bank added the customer again. When the journal came back they were unknown.

**Cause.** The repair's erasure had another name, so the original counted as one more, and began a new life.

**Fix.** Each erasure records its batch, and the batches that were known to be lost when it was made. It replaces the customer's erasures in those, which are then no part of their life (`Life::after`). So the late one changes nothing, at the bank, at a member or in a sealed version.
Comparing positions was rejected, since after a second restore a clock would then decide whether an erasure counts. The lost batches go into the name, or a retry and a later erasure could each replace the other.

**Tests.** `a_late_journal_does_not_erase_a_customer_who_has_returned_since_the_repair` and `an_erasure_that_was_lost_when_a_later_one_was_made_ends_no_life_when_it_comes_back`.

**Cost.** A new record has one more field, and old ones keep their digests.

**Open.** A late erasure still ends a later return in two cases. The customer is then unknown and listed, until the bank sends their row again.

- Release 5.0.0 made it, so it does not record its batch: `a_late_erasure_that_release_5_made_ends_no_return`. The bank could sign a copy that does.
- The repair left it out: `a_late_erasure_that_the_repair_left_out_ends_no_return`. The erasure must still end the members' earlier rows. The bank's row could count, but it may be a feed's routine update that knew of no erasure.

**What failed.** Commit 46956ac2 passed both tests. It let a record with no origin be replaced, and counted the bank's row if its writer had known of the erasure's batch, if only as lost. A tester (a model) then had erased customers scored in two ways, both through the second part, so the commit is undone.

- An erasure that is made again under its first ID has the first one's name. A row between the two followed the first record, and so passed for following both.
- A retry of rows from before the erasure was numbered after a ping had named the lost batches, and before the loss was noted. It passed for a new row that knew of them.

The schedules missed both, since that commit had also widened their invariant.
