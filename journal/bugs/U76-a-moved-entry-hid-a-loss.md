# U76. An entry that a journal appended again hid the loss of another

An independent tester of the fix of [U47](U47-a-journals-mark-hid-a-loss.md) read this from the code, and a developer showed it on the log.

**How it showed.** The store lost an erasure that no journal had. The first embedder to start had an older entry to append again, and gave it the erasure's position. The log was then as long as the gateways expected, and no loss was reported.

**Cause.** U47 made the mark of a recovery wait for a gateway's word, but not the other things that a journal appends.

**Fix.** A journal appends nothing until its embedder has heard how far the bank has seen the log come, and then first marks as lost whatever lies beyond the head. Entries still go back to their own places at once.
If no gateway can speak, `repair lost-updates` ends the wait, with `POST /v1/lost`. Since [U113](U113-a-repair-with-no-gateway-hid-a-loss.md) that needs a coordinator's word.

**Test.** `restores::an_entry_that_a_journal_appends_again_does_not_hide_a_loss_that_a_gateway_knows_of`, in `updates`.

**Cost.** Until a gateway has named a version to it, a journal whose entries must move counts as away. A loss that it would close stays open for that long.

**Attacked.** At first `GET /v1/lost` ended the wait too, so a monitor that polled it undid the fix. The test is `intake::journals::a_journal_waits_for_a_word_from_the_bank_whoever_asks_what_is_lost`.
An independent tester also showed that no test held a journal to putting entries back before a gateway has spoken. `restores::a_journal_puts_entries_back_in_their_places_before_any_gateway_has_spoken` now does.

**Heirs.** No entry is appended again now, and no later position hides a loss. `a_journal_that_recovers_before_it_has_heard_of_a_later_row_hides_neither_its_loss_nor_its_order` and `no_note_submission_or_repair_hides_a_loss_that_the_embedder_has_yet_to_hear_of` write all that a log still can before a gateway has spoken.
