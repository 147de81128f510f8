# E4. The bank's delete and insert of a customer ended a `replay`

**Found by.** A tester (a model) of updates.

**How it showed.** The bank sent `__deleted` for added customers who had a `replay`, and then their rows again. Others were absent from one table. None of the twenty kept the alert, and all were certified approvals.

**Cause.** Peaks were kept by row. A withdrawal ends an added customer's row, and the history has rows only for the roster.

**Fix.** A new place in the same life takes over the peaks of the one before. Each run lists the alerts of those whom its roster lacks, and a customer who returns takes theirs from the list. See [Alerts for absent customers](../alerts-for-absent-customers.md).

**Test.** `intake::absences::a_replay_outlasts_the_banks_deleting_and_adding_a_customer`, `a_replay_waits_for_a_customer_whom_the_banks_tables_lack`, `a_sealed_replay_waits_too_until_an_erasure_or_its_last_version` and `a_replay_that_comes_after_the_candidate_was_examined_waits_too`, all seen to fail without the fix.

**Cost.** The index of the alert history has the list as its header, about 100 bytes an alert. Older indexes have an empty header, and list nobody. A run whose roster has changed reads the served version once more, as it already did if there had been any update.
