# U23. A retry was applied again while the only journal with its ID was away

Found by an independent review of the fix of [R7](R7-restore-loses-updates.md).

**How it showed.** In random histories of restores, restarts and retries, 4 of 2,800 ended with an older row in the place of a newer one.

**Cause.** After a restore, a retry reached an embedder that had never seen its ID, while the embedder whose journal had it was down. The retry was taken, and undid what had followed it.
The journal mended that when it returned, but the mending did not always outlast a second restore.

**Fix.** If the embedder knows of the loss, it no longer takes the retry. It answers 503 to any unknown ID that may be a lost one, by the rule of [U10](U10-a-retry-whose-id-is-lost.md).

That alone left 2 failures in 3,000 histories, and harsher histories, with more retries and restores, found more. In each, the embedder did not know of the loss. They had five causes, which are all fixed.

- A retry that was itself lost came back from its journal with its own late time, and hid the newer entries. It is now dated by the first submission with its ID.
- After two retries, the entry that was appended again was the last one by position, which could be the other retry. It is now the newest one.
- When the log had only the retry, the original was left out as a repeat, and its time was forgotten. It is now appended beside the retry.
- Of two lost copies of one submission, one got the rows and the other got the ID, so the first was left out as a repeat. The second copy now gets an ID of its own.
- An embedder that had missed a restore wrote its object before it checked its head, so it stored a retry of what its peer had taken since. It now checks first as well.

**What no fix removes.** Suppose that the store is put back before any gateway, coordinator or running embedder has heard of the last positions. What the running nodes hold is then the same as if those submissions had never been sent.
In that other history the retry is a new submission, and must be taken although one embedder is down. So it is taken here too, and is served until the journal returns. Pings carry the head, so this needs a fault within a ping of the acknowledgement, or no gateway that hears.
The history could be prevented only by holding each acknowledgement until a second node has the position on its disk, and by taking nothing without that node. But an embedder has to acknowledge while its peer and the gateways are away.

**Tests.** `nothing_that_may_have_a_lost_id_is_taken_until_a_journal_brings_the_ids_back`, `an_embedder_that_has_missed_a_restore_does_not_store_a_retry_of_what_its_peer_took_since` and
`a_retry_between_two_restores_undoes_nothing`, in `updates`. The last has the seed that first showed the bug, and six that failed on the way. The histories now mark a retry as a submission that may have been sent before, as the intake does.

**Cost.** That of U10, and two more calls to the store for each append. One of them reads the log's last object.

**Heirs.** `what_may_have_a_lost_id_is_refused_until_the_lost_batch_turns_up` has an embedder that knows of the loss, and `a_retry_that_was_taken_while_the_journal_was_away_undoes_nothing_once_that_is_back` one that does not. `the_invariants_hold_in_every_schedule` retries between several restores.
