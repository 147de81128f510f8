# L9. `explain` gave an earlier decision as the latest while the store took no writes

Found by an independent tester of the clients and connectors.

**How it showed.** An application was approved, the bank's store filled, and the application was repeated with a larger amount and referred. A minute later `explain` and `notice write` printed the approval, and warned of nothing.
`decisions` said that only "the last few seconds" were not there. A store that was well did the same for about two seconds. A later refusal was passed over in silence too.

**Cause.** These commands held an open stream to what its gateway had stored, and not to what it had answered. Only `--check` and the reviews asked for the latter.

**Fix.** `explain` and `notice write` now wait, as `--check` does, for all that was answered before they began. What does not come is a gap, of which [L6](L6-explain-ignored-gaps.md)'s fix warns. They also warn of a later refusal.
`decisions` does not wait, and says how many decisions were waiting for the store.

**Test.** `decision_mirrors::explain_passes_over_no_later_answer_in_silence`.

**Cost.** Both commands take a few seconds longer, and 20 s more while the store takes no writes.
