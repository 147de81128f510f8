# E61. A crash during a large addition held a version's room

**Found by** a model, from reading.

**How it showed.** The addition's claim stayed in the bank's store until the next version. Other large additions then got 503 although there was room. If the batch had landed, its room counted twice. One failed deletion did the same as a crash.

**Cause.** Only the process that had made a claim deleted it, and it tried once.

**Fix.** A claim names its embedder, which deletes those of its own that it is not at work on, at its start and whenever one ends, until that succeeds. No claim counts once its submission is in the log, or against a retry of that. Each attempt has a claim of its own, where one attempt's end used to delete another's.

**Test.** `a_claim_that_a_crash_has_left_ends_with_its_embedders_restart_or_its_submissions_commit`. It puts the claims in the store itself.

**Cost.** One listing at an embedder's start, and one after each large addition.

**What stays.** If the embedder never returns and nobody sends the submission again, the room is held until the next version. Its peers cannot tell it from one that is paused, and a version that is overfull holds up every later row. No wait would settle it, since the store has no fence, and a put that was sent may land at any time. So whatever frees the room of a dead embedder also overfills the version beside a paused one. Nothing is lost or answered wrongly meanwhile, and a `refresh` frees it.

**Since 7.0.0** the room is noted in [a writer's intent](../one-writer.md). A crash before that holds none. A crash in the moment between the intent and the batch holds it until the submission is sent again, the next version, or the ID's expiry. A restart no longer ends that, since the batch may still land.

**Heirs.** `room_that_a_dead_writer_may_still_take_is_not_given_out_again_until_its_submission_is_in_the_log` and `room_is_held_for_a_batch_that_may_still_land_until_its_retry_or_the_next_version`.
