# L16. A stop could leave a damaged file uncounted

Found by a developer, who ran the tests of the decision log many times under load.

**How it showed.** The test whose name begins with `files_wait_for_the_store` failed in 11 of 57 runs. A damaged file had left the outbox, and was neither counted nor reported.

**Cause.** Stopping cancelled the outbox wherever it was, which could be between moving a file and counting it.

**Fix.** A round of sending is finished first.

**Test.** That same test, unchanged. It passed all 92 runs with the fix. No test forces the race.

**Cost.** A store that hangs can delay a stop by one more attempt.

**Heirs.** The same test is now `files_wait_for_the_store_and_a_damaged_or_unreadable_one_holds_up_no_other`. It still does not force the race.
