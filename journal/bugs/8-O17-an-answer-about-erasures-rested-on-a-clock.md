# O17. A writer answered about erasures by its own clock

**Found by** reading, in 7.0.0, and left there.

**Trigger.** A writer's clock stops, as a paused virtual machine's does. A peer takes over and stores an erasure. The first wakes, and reports a row that crossed it as served.

**Cause.** For 0.9 s after a listing had confirmed its claim, a writer said from memory which erasures there were.

**Fix.** The lease is gone. The writer lists the claims after the question has come, and calls share that listing. A new writer no longer waits a second before its first erasure.

| option | why not |
|---|---|
| Check the wall clock too | A paused machine's is put right only some time after it wakes. |
| Count by the clocks of gateways and coordinators, sent in their calls | It needs a mechanism in three roles, and still rests on clocks. |

**Cost.** One listing before `/v1/served` answers at a member, and one for each clearance at the bank, which runs beside the entry's announcement. The bank's other embedders are now asked after 150 ms and not 40, or half of the clearances would ask them all.

**Measured.** `bench/fresh.py` ran three times on each build, alternately, on 32 otherwise idle cores with simulated S3. The table has the medians, in seconds, and covers X71 to X79 and the other fixes too. The acknowledgement did not move, so this listing is the likeliest cause, but nobody has shown that. One of each build's runs met a busy host.

| p50 and p99 | 7.0.0 | with the fixes |
|---|---|---|
| steady, acknowledged | 0.19, 0.46 | 0.18, 0.40 |
| steady, served | 0.35, 0.64 | 0.44, 0.75 |
| pay run, acknowledged | 0.27, 0.58 | 0.28, 0.59 |
| pay run, served | 0.49, 0.88 | 0.61, 1.02 |

**Since then** the member lists only if its register is not the one that the bank has declared, and the bank's listing runs beside the entry's put. That [won the time back](../a-changed-rows-waits.md#the-calm-path).

**Test.** `tests::takeovers::a_deposed_writer_whose_clock_has_stopped_still_learns_of_every_erasure`, in `updates`.
