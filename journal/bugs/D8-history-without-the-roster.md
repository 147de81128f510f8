# D8. A history that matched none of the roster was published

**How it showed.** Found by the review of 1.0.0. The telecom's history had its IDs written as `42.0`. The refit was published with no warning, and its heads no longer heard the telecom. Of 4,000 actions 225 changed
Found by the review of 1.0.0.

(`history_without_the_rosters_customers_is_published.py`).

**Cause.** A trainer counted its records in today's table only, and the coordinator checked only that count.

**Fix.** `IngestReply` also has the history's count. The coordinator holds it to the same rules, against the history's own roster and the served version's count of it.

**Test.** `broken_data::the_bank_notices_a_history_whose_ids_do_not_match`.

**Attacked.** An independent review read the check, and reran its test. It found nothing new.

**Cost.** The reply has a new field, which is optional, so a trainer that does not send it is not halted. It tells the bank how many of the history's customers a member has a record of, which `threat-model.md` now lists.
