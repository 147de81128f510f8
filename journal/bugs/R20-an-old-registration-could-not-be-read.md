# R20. After an upgrade, the first roll-out waited ten minutes

Found by an independent tester, who upgraded a cluster of 2.0.0. The fix of [R12](R12-a-renewed-lease-was-deleted.md) had caused it.

**How it showed.** With a lease of 5 s, every node was stopped and started on the new build. `train` took 632 s, waiting for the gateways that had stopped.

**Cause.** A registration had gained a field with no default. An entry that cannot be read counts as a gateway with the longest lease and no floor.

**Fix.** The field has a default.

**Test.** `a_registration_that_an_earlier_release_left_keeps_its_lease_and_its_floor`, in `control`.

**Cost.** None.
