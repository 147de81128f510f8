# X90. After a site's loss, changes were reported as served only after a lease

**Found** by a tester, a model, in 7.0.0. The surviving gateway served an erasure within about a second, and `/v1/served` said so after about 65.

**Cause.** The leader ended a silent gateway's lease only if every mirror could be told, and the lost site's could not. That gateway might have been answering through it, with the store standing in for the other site.

**Fix.** A gateway registers which mirrors share its site, and the leader does without those. The gateway looks for its dismissal in the store beside each spare that it puts there. [The options, the models and the runs](../dismissing-through-the-store.md). In the tester's case the wait fell from 63.7 s to 7.1 in one run, and 2.3 in another. If a silent site stalls Garage too, it is 10.2 to 10.6 s.

**Cost.** Each spare takes one more small read. A gateway that hears neither the ledger nor another site's mirror names no version while two members are absent.

**Still open** with three members ([VS1](8-VS1-three-members-and-a-store-put-back.md)), under the anchored layer ([VS2](8-VS2-anchored-answers-stay-refused.md)), and while the survivor lacks a member ([VS3](8-VS3-a-lost-site-is-judged-by-an-old-registration.md)). The fix first covered those too, and gave wrong answers or cost service. `an_erasure_waits_for_no_lease_after_a_site_is_lost_under_the_anchored_layer` is expected to fail.

**Tests.** `serving::lost_sites`, and the searches `exhaustive::lost_site` and `exhaustive::suspicion`.
