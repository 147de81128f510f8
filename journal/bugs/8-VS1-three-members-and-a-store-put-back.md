# VS1. Among three members, a store that was put back let a dismissed site score an erased customer

**Found** by a tester, a model, in the fix of [X90](8-X90-nothing-is-reported-served-after-a-sites-loss.md). It was never released. The north was frozen and one member was away while an erasure was reported. The bank's store was then put back, and the north woke with the other member away. It scored the customer in 106 of 107 answers, and after a rollback it went back a version.

**Cause.** The store's word counts beside that of all members but one. That finds a member who knows only if two know, and among three a report waits for one.

**Fix.** Among three members no mirror is near, so each must be told of a dismissal (`allows_near_mirrors`). The leader also counts the seats of each version, since only the seated members keep the floor. Refusing while any member is missing would have been safe too, but would have cost answers.

**Cost.** With three members a site's loss holds reports up for a lease, as in 7.0.0.

**Tests.** `lost_sites::among_three_members_an_erasure_waits_until_a_frozen_sites_own_mirror_has_been_told`, and a unit test in `suspicion.rs`. None covers the leader's count of seats.
