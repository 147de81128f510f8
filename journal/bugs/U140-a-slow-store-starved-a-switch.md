# U140. A slow store and feeds that never rest starved a switch

**How it showed.** In the audit on two sites, seed 5403, on a very busy machine. Two rollbacks took 69 s and 56 s, and the coordinator kept saying that it postponed the switch.

**Cause.** Both steps of a switch need a moment at which no entry of updates is on its way, and each looked for one for 400 ms. If an entry takes longer than that to store, the second step nearly always misses it, and the switch begins again.

**Fix.** Once the first step has found such a moment, no entry is begun until the second, or for 3 s.
To wait longer at the second step would have been as short, but gateways have given up their leases by then.

**What it gains.** We made each sync of an entry take 700 ms, and ran the audit's recorder for 230 s on each build, side by side, on that machine.

| | a rollback | postponements |
|---|---|---|
| before | 20 to 39 s, in 4 | 68 |
| after | 10 to 15 s, in 10 | 0 |

**Cost.** An update that comes during a switch waits for it, and at most 3 s longer.

**Test.** `u140_a_feed_that_never_rests_waits_from_one_step_of_a_switch_to_the_next_and_no_longer`, in `commit/src/overlay/sequencer.rs`, which fails without the fix. On real processes only a timed test could tell the two apart, so the rule lives in that state machine.
