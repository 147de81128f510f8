# L24. `explain` gave no warning of a decision from a stream that was forged whole

Read from the code by an independent tester of the fix of [L20](L20-forged-rows-posed-as-a-signed-stream.md).

**How it showed.** A stream in the style of release 1.0, with its own chain and closing record, has no gap. Nor has one that a forger signs with a key of their own. `explain` and `notice write` took a decision from either without a word.

**Cause.** They warned only of gaps, and never asked whether anything outside the store knew the stream.

**Fix.** They warn unless the chosen decision's stream is signed, and is named by the ledger or by a day's list that the ledger vouches for. They cannot refuse, since true decisions look the same if release 1.0 wrote them, or if the ledger has been lost since.
A day's list is made from the store's index, so a stream that was forged before its day was listed is vouched for from then on. [The log's limits](../../docs/decision-log.md#gaps) say that whoever can write to the store can add a stream.

**Tests.** `decision_log::explain_warns_of_a_decision_from_a_stream_that_the_ledger_never_knew`, and the end of `files_that_another_key_has_signed_pass_only_in_a_stream_from_before_signatures` in `decisions`, were seen to fail without the fix.

**Cost.** Those true decisions draw the warning too.
