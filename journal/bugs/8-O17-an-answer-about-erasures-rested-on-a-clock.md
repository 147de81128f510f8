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

**Test.** `tests::takeovers::a_deposed_writer_whose_clock_has_stopped_still_learns_of_every_erasure`, in `updates`.
