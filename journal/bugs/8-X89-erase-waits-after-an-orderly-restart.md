# X89. After an orderly `down` and `start`, `erase` waits for a lease

**Found** by a tester, a model, in 7.0.0. Both gateways served an erasure at once, and `erase` returned after 64 s.

**Cause.** `Rollout::unlisted_leases` waits out any lease from before the oldest running node's connection. A copy of the ledger that was made after `down` would say the same of itself as the original.

**Open.** Five rules for skipping the wait were model-checked, in `exhaustive::orderly_restart`. In each search the hub runs again after the copy, a gateway gets a lease, and the hub is put back while that gateway survives.

| the leader skips the wait if | ledger put back | and the mirrors' disks | ledger, with a mirror that joined later | all three | and the store |
|---|---|---|---|---|---|
| the ledger says that it continues the stopped life | unsafe | unsafe | unsafe | unsafe | unsafe |
| and every listed mirror's disk names that life as the last | unsafe | unsafe | unsafe | unsafe | unsafe |
| and those mirrors then refuse other lives' leases | safe | safe | unsafe | unsafe | unsafe |
| and no gateway answers in a new life until an old mirror has noted it | safe | safe | safe | unsafe | unsafe |
| and the store notes that life too | safe | safe | safe | safe | unsafe |

The second row fails because the gateway can reach the mirror just after the leader has asked. In the last column, all that the leader can reach is just as after a true restart, so no rule at the bank can be safe there. An erased customer would be scored after the erasure was reported as served, which today's wait prevents. So none was built.

A gateway already gives up its lease as it stops, which says nothing of one from a later life. [Dismissing through the store](../dismissing-through-the-store.md) does not help either, since on one site no answer waits for the store.

**Not tried.** The members see that gateway's pings. But under the anchored layer it answers without them, so their word would cover only the panels.

**Test**, which is expected to fail: `serving::open_bugs::an_erasure_waits_for_no_lease_after_an_orderly_stop_and_start`.
