# V1. A lost ledger passed for a new one

**How it showed.** Found by the review of 1.0.0. One gateway was away, the ledger's file was lost, and the coordinators restarted. After `restore-ledger`, a rollback was served in under a second,
and the returning gateway then certified answers from the version before. The case is `lost_ledger_skips_the_wait_for_leases.py`.

**The cause.** A coordinator waits one lease after it connects to the ledger, in case the ledger has forgotten a gateway. It skips that wait in a new consortium,
which it recognised by an empty record that was followed by one with version 1 among the kept versions. `restore-ledger` makes the same sequence.

**The fix.** `Record::restored` marks the record for good, and `Rollout` never takes a marked record for a new consortium's. Checking that the bank's copy is empty too
would not have been enough, since the store may be copied back after the coordinators have started.

**The test** is `a_coordinator_that_saw_a_lost_ledger_empty_still_waits_for_the_leases_that_it_forgot`, in `crates/commit/tests/stories/rollout.rs`.

**Attacked.** An independent review read the fix and found no way round it. The witness, with three restores of the ledger, was clean. Nothing else was run against it.

**Attacked again.** A later review ran five variants on real processes, each with a gateway frozen on its lease. They were a backup of the ledger from before version 1, a consortium with only one version, a ledger that was lost twice,
coordinators that restarted after the repair, and an emptied bank's store with no repair. In the first four the roll-out waited for the lease, and in the last the members halted the run. No version went back.

**Cost.** A roll-out just after `restore-ledger` waits up to a lease, as it was always meant to. A restored record has one more field, `was_restored`.
