# X89. After an orderly `down` and `start`, `erase` waits for a lease

**Found** by a tester, a model, in 7.0.0. Both gateways served an erasure at once, and `erase` returned after 64 s.

**Cause.** `Rollout::unlisted_leases` waits out any lease from before the oldest running node's connection. No node keeps on its disk what would prove that the ledger was only restarted, and a restored copy would say the same of itself.

**Open.** No fix has been tried.

**Test**, which is expected to fail: `serving::open_bugs::an_erasure_waits_for_no_lease_after_an_orderly_stop_and_start`.
