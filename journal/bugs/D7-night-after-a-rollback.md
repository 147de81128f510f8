# D7. The night after a rollback published the broken table again

**How it showed.** Found by the review of 1.0.0. A broken export was accepted by mistake, and rolled back. The next `refresh` published it with no halt or warning, and 756 of 4,000 actions changed
Found by the review of 1.0.0.

(`night_after_a_rollback_publishes_the_broken_table_again.py`).

**Cause.** A member kept one profile, that of the newest file that it had signed for. A rollback left it alone, so the broken file stayed the baseline.

**Fix.** When a member signs a version, it also files the profile under that run, where it is kept for as long as the version is. Each request to ingest names the run behind the served version, and the member compares with that run's profile.
If it has none, it warns and uses the newest.

Restoring the profile when the member signs a rollback would not have been enough. A rollback may do without one member, and a version that was signed may never be served.

**Test.** `broken_data::after_a_rollback_files_are_compared_with_those_of_the_version_that_is_back`.

**Attacked.** An independent review read the choice of baseline, and reran the test. It found nothing new.

**Cost.** The request has a new optional field, and a member's store holds a profile for each kept version. The bank can choose among those baselines, which gives it a few bits about a whole column, and none about a customer.
The first run after an upgrade warns that the served version has no profile.
