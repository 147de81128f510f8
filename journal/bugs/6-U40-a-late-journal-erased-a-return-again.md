# U40 again. A late journal erased a customer whom the bank had added since the repair

**Found by** a developer (a model) who wrote [U40's](U40-a-returning-journal-erased-a-returned-customer.md) lost test again.

**How it showed.** An erasure reached no member, and the bank's store lost it while its journal was away. The operator repaired with `--erase`, and the bank added the customer again. When the journal came back they were unknown.

**Cause.** The repair's erasure had another name, so the original counted as one more, and began a new life.

**Fix.** Each erasure records its batch, and the batches that were known to be lost when it was made. It replaces the customer's erasures in those, which are then no part of their life (`Life::after`). So the late one changes nothing, at the bank, at a member or in a sealed version.
Comparing positions was rejected, since after a second restore a clock would then decide whether an erasure counts. The lost batches go into the name, or a retry and a later erasure could each replace the other.

**Tests.** `a_late_journal_does_not_erase_a_customer_who_has_returned_since_the_repair` and `an_erasure_that_was_lost_when_a_later_one_was_made_ends_no_life_when_it_comes_back`.

**Cost.** A new record has one more field, and old ones keep their digests.

## If 5.0.0 made the erasure

It records no batch, so nothing replaced it. Now a record without an origin is replaced by one that was made during a loss, since the earlier release ran first. A bank may have gone back to that release, so its positions must also not lie beyond the loss. A wrong clock there leaves it counting.
Having the bank sign a copy with an origin lost on paper: the customer's life would change when the erasure came back, and change back when the copy followed.

**Test.** `a_late_erasure_that_release_5_made_ends_no_return`, which now also demands that the life stays.

## If the repair left the erasure out

The erasure must end the members' rows, so it begins a life. But the bank's row is good if its writer knew of the erasure's batch, if only as lost (`Batches::was_written_after`). That orders them with no clock.
We first feared that such a row might be a feed's routine update. It may, but without the loss the same row would have added the customer too. A repair's row, a retry of an earlier one, and a row whose embedder knew of no loss still do not count. Nor does one that 5.0.0 took, whose verdict an upgrade must not change. An erasure that 5.0.0 made shows its batch only by being in it, so if a member hands it back alone, the row is withheld.

**Tests.** `a_late_erasure_that_the_repair_left_out_ends_no_return` and `a_late_erasure_that_the_repair_left_out_ends_the_members_rows_and_not_the_banks_later_one`. `no_clock_puts_a_row_after_a_late_erasure` and `a_lost_row_that_is_handed_in_again_does_not_follow_a_late_erasure` guard the other side.
The schedules' invariant "no erased row" demanded the bug: that the bank's row have the erasure in its life. Seed 591 showed that. It now also takes a row that, by the oracle's own record, was first sent after the erasure was stored, to an embedder that had heard of its batch.

**Cost.** The members' rows since the repair are withheld until they are sent again. If the served table contains the bank's row, the customer is unknown until the next `refresh`.

## Open

If the repair left the erasure out, and its journal stays away until the bank's row has left the store (`explain_days`, 90, after every kept table has it), nothing shows the return. The customer is unknown until the bank sends a row: `a_late_erasure_ends_no_return_that_has_left_the_store`.
Nobody knows whom a lost batch erased, so a fix must keep a trace of every customer who is updated after any loss, for good. The index would then grow towards the whole roster, and the log must stay bounded. That was not built. The table cannot decide it, since it may still have an erased customer.
