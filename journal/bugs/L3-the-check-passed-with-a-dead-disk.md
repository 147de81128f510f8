# L3. `--check` passed while a dead disk had lost decisions

Found by the review of 1.0.0.

**How it showed.** In `log_check_passes_while_gateway_disk_is_dead.py`, the disk died and the process lived. 300 of 300 answers were lost, yet `--check` exited 0 and said that the last seconds were on their way.

**Cause.** A stream counted as open for as long as its gateway had a heartbeat, and an open stream was held only to what its gateway said it had stored.

**Fix.** A stream and its count are now one value, `Progress`. When the writer leaves a stream, the ledger is told its final count and that it has ended, so it is no longer open.
`--check` reads each open stream's count once, waits up to 20 s for the store to have that many, and reports the rest as `missing`. It watches the store itself, since a mirror may be the one that fills it.
Streams that have just ended are given 3 s for their closing records.

**Tests.** `decision_mirrors::the_check_fails_once_both_copies_are_gone_although_the_gateway_lives`, and `a_stream_that_a_dead_disk_ends_keeps_its_own_count` in `decisions`.

**Attacked.** An independent review ran `--check` under load while a mirror kept dying, and while a gateway was frozen, and it rightly passed. It then made the store's index hang for one gateway, which broke the fix:
one loop told both the ledger and the store, so the ledger heard of no count and no new stream. `--check` failed on a whole log, and a loss of those streams could have gone unstated.
The two are now told apart. The test is `decision_mirrors::the_ledger_is_told_of_every_stream_and_answer_while_the_store_is_silent`, which failed before.
A stream that began between the check's last look at the ledger and its listing of the store showed as `unclosed` in that one check. Now, if a stream that the ledger did not name has a gap,
the check asks the ledger again, waits as before, and checks that stream again (`Search::check_live`). The test is `a_stream_that_begins_during_a_check_is_judged_by_what_the_witness_then_says`.
Such a check takes a few seconds longer.

**Cost.** `--check` takes a few seconds longer, and fails during an outage of the store, which is true. A stream's entry in the ledger gains `ended`, which defaults to false.
