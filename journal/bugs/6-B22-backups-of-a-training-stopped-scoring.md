# B22. Backups made during a training restored to a consortium that refused everything

**Found by** a tester (a model) of the operator's tools.

**How it showed.** The bank backed up during a training, and the members seconds later. After a restore of all, every application was refused for too few members, though all had the served version.

**Cause.** A member that remembered more of the ledger's chain than the gateway had read was not present. That guards against an older version, but the chain has a run's commits too.

**Fix.** A reply to a ping also gives the highest version that the member has signed. If that is no later than the gateway's, the chain does not make it absent.

**Tests.** `scoring_resumes_from_backups_of_a_training_although_the_banks_is_the_oldest` and `a_member_that_is_ahead_disputes_the_ledger_unless_it_has_signed_no_later_version`.

**Cost.** One more listing each time that an embedder reads the chain's head. Runs still halt until every member deletes `chain/`, since the bank has lost commits and only they may forgive that.
