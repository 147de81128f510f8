# U53. Two `amend` commands could run at once on a trial cluster

Found by an independent tester of the operator's tools.

**Cause.** Nothing kept two of them apart, although both replace the charter's files and restart the same nodes.

**Fix.** An amendment locks a file while it runs, and a second one fails at once and says why. The lock ends with its process, so an amendment that was killed can still be finished.

**Test.** `onboarding::interrupted::an_amendment_is_refused_while_another_is_at_work`.

**Cost.** None.
