# V26. A halt named honest members beside a liar

**How it showed.** Found by the review of 1.0.0, by reading. If the bank's store has lost its transcripts, a recomputed step is compared only with the ledger's commit. By then a liar's change has altered what others send,
and the halt began with all their names, just as it begins with a culprit's.

**Cause.** One message served for a member that was found out, and for several that could not be told apart.

**Fix.** With several suspects, the halt says that the bank cannot tell whose fault it is, and why. As before, no veto is noted against any of them.

**Test.** `error::tests::a_divergence_that_cannot_be_traced_accuses_nobody` in `coordinator`.

**Cost.** There is none.
