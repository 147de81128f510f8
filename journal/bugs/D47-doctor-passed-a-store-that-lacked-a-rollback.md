# D47. `doctor` passed a store that was older than the served rollback

**How it showed.** Found by an independent tester. The telecom's store was put back to just before a rollback. It could take no update and give no reasons, and `doctor` found nothing wrong.

**Cause.** `doctor` looked only for the version's towers, and those of a rollback are an earlier run's.

**Fix.** It also loads the manifest that the member signed, as an embedder does. A member that the rollback did without is asked for the one under its earlier number.

**Test.** `diagnoses::doctor_finds_a_store_that_is_older_than_a_rollback`, seen to fail before.

**Cost.** One more read of each store.
