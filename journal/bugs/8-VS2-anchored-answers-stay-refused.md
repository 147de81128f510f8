# VS2. Anchored answers stayed refused after the ledger and the other sites' mirrors had restarted

**Found** by a tester, a model, in the fix of [X90](8-X90-nothing-is-reported-served-after-a-sites-loss.md). It was never released. With two members away, the north refused 197 of 197 requests, long after the ledger and the mirrors were back.

**Cause.** A near mirror's word ends no doubt, since it may not have been told of a dismissal. The restarted mirrors and the ledger could not end it either. That left all members but one, and the anchored layer must answer with fewer.

**Fix.** Under the anchored layer no mirror is near (`allows_near_mirrors`). Under panels the doubt can still last while two members are away. Scoring is refused then anyway, but the gateway also names no version.

**Cost.** Under the anchored layer a site's loss holds reports up for a lease, as in 7.0.0.

**Test.** `lost_sites::anchored_answers_without_two_members_outlast_a_restart_of_the_ledger_and_the_other_sites_mirror`.
