# L6. `explain` gave an earlier decision as the latest

Found by the review of 1.0.0.

**How it showed.** In `explain_ignores_gaps_in_the_log.py`, the file with an applicant's final `decline` was damaged, and `explain --application-id` printed the earlier `approve` with no warning.

**Cause.** `explain` and `notice write` threw away what their search said of gaps.

**Fix.** They now ask the ledger which streams are open, and warn of each gap from the day of the record that they found. They do not fail, since a day that was deleted on purpose is a gap for ever.

**Test.** `decision_mirrors::the_check_fails_once_both_copies_are_gone_although_the_gateway_lives` expects no warning from a whole log, and one after a loss.

**Attacked.** An independent review read the fix and ran its test, and found nothing. It tried no variant.

**Cost.** Both commands watch the gateways' heartbeats first, for up to 3 s. Without the ledger they still work, and warn of open streams too.
