# R34. An outline that was rebuilt after a restore hid a return, so `reasons` cited an erased row

Two independent testers found this on real processes.

**How it showed.** A customer was erased, added again, and scored on a member's nulls. The bank's store was then put back. If the store had lost the version, or the customer had been erased once more, `reasons` cited the erased row with no warning,
and `notice write` accepted the release. A customer who had been added, scored and erased was said never to have been on the roster.

**Cause.** After a loss of entries, the bank refused only if the new entries showed a return. But the bank never catches up in a version that its store has lost, and it does not replay the addition of a customer whom it has erased since.

**Fix.** The new entries are no longer trusted to say who had returned. The bank's own log of updates is asked instead, and everyone whom it has erased or brought back since the version's table is *in doubt*. The outline is filed with that list.
Slopes for a revision from before the loss carry it, and `reasons`, `notice release` and `notice write` refuse those customers alone. Before, one return made `export slopes --revision` refuse everyone.
If the log has lost or dropped entries since that table, everyone is in doubt. `export slopes` and `notice write` then refuse. Slopes without a revision only warned until [R62](R62-slopes-without-a-revision-only-warned.md).

**Test.** `intake::memory::entries_that_are_collected_anew_hide_no_return_that_an_erasure_has_undone`, seen to fail before.
`lost_entries_end_no_alert_and_lead_to_no_guess_at_when_a_customer_returned` now expects its refusal from `reasons`, and that another customer is explained with the same slopes.

**Cost.** A customer who was erased only once is refused too, for decisions from before the loss, since a sweep leaves only the latest erasure in the log. Outlines and slopes have a new optional field.
Reading such an outline reads the indexes of the bank's log. If the store has lost the version's roster, the list cannot be cut down to it, so the slopes may hold the hash of an erased ID that the member had not been told of.

**Attacked.** It held in an independent tester's random walks. They found one more cost: an outline that 3.0.0 filed after a loss does not say who is in doubt, and may hide a return, so every decision from before that loss is now refused.

**Heirs.** `entries_that_are_collected_anew_change_no_decisions_reasons` erases a returned customer once more, and loses the entries.
