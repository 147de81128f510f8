# Y11. `decisions --check` gave up after one slow handshake with the ledger

**Found** in the review of 7.0.0, where `a_stream_that_is_deleted_after_midnight_is_missed_whatever_goes_with_it` failed once on a busy machine, because the command printed nothing. Its error was not kept.

**Cause**, by inference. The test passed 36 of 36 runs at a load of about 200. Reading the command shows one way to print nothing: it made a single connection to the ledger, with 2 s for the handshake. With the ledger paused for 2.5 s, 7.0.0 fails in just that way.

**Fix.** A check tries again for 10 s. The test now shows the command's error.

**Cost.** With no ledger, a check takes 10 s to fail.

**Test.** `a_check_outlasts_a_ledger_that_is_too_slow_for_one_handshake`.
