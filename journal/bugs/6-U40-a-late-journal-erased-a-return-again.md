# U40 again. A late journal erased a customer whom the bank had added since the repair

**Found by** a developer (a model) who wrote [U40's](U40-a-returning-journal-erased-a-returned-customer.md) lost test again.

**How it showed.** An erasure reached no member, and the bank's store lost it while its journal was away. The operator repaired with `--erase`, and the bank added the customer again. When the journal came back they were unknown.

**Cause.** The repair's erasure had another name, so the original counted as one more, and began a new life.

**Fix.** Each erasure records its batch, and the batches that were known to be lost when it was made. It replaces the customer's erasures in those, which are then no part of their life (`Life::after`). So the late one changes nothing, at the bank, at a member or in a sealed version.
Comparing positions was rejected, since after a second restore a clock would then decide whether an erasure counts. The lost batches go into the name, or a retry and a later erasure could each replace the other.

**Tests.** `a_late_journal_does_not_erase_a_customer_who_has_returned_since_the_repair` and `an_erasure_that_was_lost_when_a_later_one_was_made_ends_no_life_when_it_comes_back`.

**Cost.** A new record has one more field, and old ones keep their digests.

## If 5.0.0 made the erasure

It records no batch, so nothing replaced it. Now a record without an origin is replaced by one that was made during a loss, since the earlier release ran first. A bank may have gone back to that release, so its positions must also not lie beyond the loss. If a member's fast clock puts one there, it still counts, and the return is withheld and listed.
The new record states that position itself. Those that are already stored have none and replace nothing more, so no row loses the life that it was taken under.

**Test.** `a_late_erasure_that_release_5_made_ends_no_return`.

## If the repair left the erasure out

The row is withheld, and that is right. No node had the erasure when the bank's row was taken, so the customer was being scored, and the row was no return. It may be a feed's routine update, or a lost file from before the erasure that was sent again without its ID. Its bytes are those of a row that was meant as a return, so a rule that counts one counts the others. A row that may be from before an erasure must not return, and `docs/updates.md` promises to withhold one whose embedder had not heard of it.
`export new-customers` lists the customer, and the bank's next row adds them.

**Test.** `a_late_erasure_that_the_repair_left_out_withholds_a_row_that_knew_nothing_of_it`, in place of an expected failure that demanded the opposite.

**What failed.** Commit 46956ac2 served the return in both cases. It let a record with no origin be replaced, and counted the bank's row if its writer had known of the erasure's batch, if only as lost. A tester (a model) then had erased customers scored in two ways, both through the second part, so that part is undone.

- An erasure that is made again under its first ID has the first one's name. A row between the two followed the first record, and so passed for following both.
- A retry of rows from before the erasure was numbered after a ping had named the lost batches, and before the loss was noted. It passed for a new row that knew of them.

The schedules missed both, since that commit had also widened their invariant.
