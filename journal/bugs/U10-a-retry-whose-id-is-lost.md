# U10. With every journal lost, a retry of a lost submission undid a later erasure

Found by the review of 1.0.0.

**How it showed.** The bank updated a customer under the ID `monday`, and erased them. Its store was put back, its embedders lost their disks, and the operator repaired by hand.
The feed then sent `monday` again, and the customer was scored. [The journals](U9-U10-R8-what-a-repair-left-out.md) had closed this only while one of them survived.

**Cause.** No copy of the ID was left, and the log took every unknown ID for a new one.

**Fix.** The log still knows *where* it has lost IDs, since the mark of a loss outlasts its repair. A submission may say, in `Made-After`, a position that the log had reached before its ID was first sent.
A lost submission's own position is higher than that. So if the number is at least the last lost position, the submission is none of the lost ones. Any other unknown ID is refused, inside the append, where no peer can race it.
The refusal is a 503 while a journal may yet come back, and a 409 after the repair. It ends when the lost IDs would have been forgotten anyway, by the clock of [N5](N5-the-sweep-forgets-too-soon.md).

Known IDs, the parts of a repair, and calls with no ID are taken as before. With a random ID, the commands ask for the position first, so their users notice nothing.

**What would not do.** A copy of the IDs at the bank would cover only what had been collected, and would go with the bank's own store. Matching a retry's body with the repair's files fails once the operator
merges or exports them. Refusing only the repair's customers misses what was left to a table. Refusing everything while the loss is open stops erasures, and does nothing after the repair. None of these was built.

**Tests.** `intake::journals::a_retry_whose_id_is_lost_with_every_journal_undoes_no_erasure`, and `lost_ids_are_feared_after_a_repair_for_as_long_as_they_would_have_been_remembered` in `updates`.
`the_reply_that_passes_a_loss_brings_the_rows_that_replace_it` and the audit's recorder send new IDs during a loss, so they now vouch for them.

**Cost.** After a loss that no journal covers, a feed that names its submissions and sends no `Made-After` is refused until about two days after the repair. So it is after a loss that a liar has only claimed.
A sender that vouches falsely is believed. `update` and `erase` make one more call.
