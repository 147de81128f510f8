# U34. A customer whose overdue erasure was listed was scored again once the bank was missing

**How it showed.** Found by an independent tester of the fix of [U15](U15-two-rows-stopped-all-scoring.md). With no coordinator, an erased customer was rightly refused. The embedder that had taken the erasure died, and its peer had no store. The answer was then `degraded`, with a risk.

**Cause.** A request looked only at the backlogs of members that were present.

**Fix.** It now looks at a missing member's too, for as long as that lists updates which the gateway lacks.

**Test.** `a_listed_erasure_holds_when_the_bank_goes_missing`, in `intake/backlogs.rs`.

**Cost.** A missing member has no grace for the customers in its backlog.
