# U113. A repair that ran while no gateway or coordinator was up hid a lost erasure

Found by an independent tester who followed the operator's documents.

**How it showed.** The bank's store lost an update and an erasure, and the only journal that survived had just the update. The gateways and coordinators were down. `repair lost-updates`, with no other option,
said that the embedders had put everything back. Once the gateways were up, the erased customer was scored, and neither `status` nor `doctor` said anything.

**Cause.** Only the bank's other nodes knew of the erasure's position, and the repair appended without their word. Its closing mark took that position. So could an entry that a journal had to append again,
since the repair's first call ended the wait of [U76](U76-a-moved-entry-hid-a-loss.md).

**Fix.** Until a gateway or a coordinator has said how far the log had come, `POST /v1/lost` does not end a journal's wait. If no loss is open, an embedder then refuses that call and every part of a repair, and says what to start.
If one is open, the repair may be what lets a gateway start, so it is allowed. But the reply says that more may be lost, and the command then needs `--give-up` at every member.

**Tests.** `a_repair_while_the_banks_nodes_are_down_hides_no_lost_erasure` and `a_journal_waits_for_a_word_from_the_bank_whoever_asks_what_is_lost`, in `intake::journals`.
The second replaces U76's test, which required the very append that hid the loss. It now requires that append once a coordinator has spoken.

**Cost.** With no gateway or coordinator up and no loss open, the command tries for a minute and fails. The reply to `POST /v1/lost` has one more field.

**What that left.** While a loss was open and nobody had spoken, a repair with `--give-up` or a new erasure still took the next position, which could be a lost one.

**Whole fix.** With [streams of batches](../streams-of-batches.md), nothing new can take a lost batch's name, and a repair writes off only the batches that it names. The journal's wait for a word is gone.
`an_erasure_and_a_repair_while_no_gateway_is_up_hide_no_later_loss`, in `intake::hidden_losses`, requires the later loss to be reported, and the customer to stay erased even once that is given up.
