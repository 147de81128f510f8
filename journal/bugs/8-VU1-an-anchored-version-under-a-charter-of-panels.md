# VU1. Anchored answers stay refused under a charter that has been amended to panels (open)

A tester, a model, found it. The fix for [X90](8-X90-nothing-is-reported-served-after-a-sites-loss.md) caused it, and it is what is left of [VS2](8-VS2-anchored-answers-stay-refused.md). It gives no wrong answer.

**Trigger.** An anchored version is served on two sites, though the charter now says panels: `train` has yet to run, or there was a rollback. Two members are away, and the ledger and the other site's mirror are down for 4 s. After their return the north refused 60 of 60, where it had answered all before that fix.

**Cause.** `allows_near_mirrors` is given the top layer of the node's charter, and not of the served version. By reading, a gateway's fullness has the same slip, so it might be dismissed while it alone answers.

**To try.** Go by the versions. A rollback brings an anchored one to a gateway that already has near mirrors, so that gateway must take a new key. Nothing has been tried.

**Test.** None yet.
