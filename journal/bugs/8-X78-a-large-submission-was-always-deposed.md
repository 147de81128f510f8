# X78. A large submission was never taken while embedders could not reach each other

**Found by** a tester, a model, in 7.0.0.

**Trigger.** Two embedders took turns of 2 s, and one was sent 236 MB.

**Cause.** A request took over, then parsed its body, found itself deposed, and began again.

**Fix.** Rows are parsed first, and once. The submission then waits for the role, and only its commit is repeated. An erasure's commit is repeated in the same way. Numbering millions of rows may also outlast a turn, so every fifth turn lasts 6 s, and on a slow store a turn is as long as three bids.

**Cost.** While embedders cannot reach each other, one wait in five is 4 s longer.

**Test.** `intake::stalls::a_submission_that_takes_longer_to_read_than_a_turn_is_taken_by_embedders_that_take_turns`, and the schedules in `commit/tests/role`.
